# Cold storage and the clock after a boot, attacked
