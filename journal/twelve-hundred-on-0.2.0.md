# 1,200 real validators, on 0.2.0

## The questions

These were written before any machine was rented. One machine runs at most 400 idle validators, and a forecast has no handshakes, kernel or neighbours. So only 240 machines can answer them.

1. A validator among ten now costs half of what it did. What are the p50, the p99 and the cores among 1,200 at 48,000 and 57,000 a second, and what runs out at 96,000?
2. Do ten million accounts and a full minute change that?
3. Does the new congestion control throttle a healthy chain on machines that drop bursts?
4. Has the storm gone when a fifth returns, and when all restart?

A rehearsal on a few machines first tries the scripts.
