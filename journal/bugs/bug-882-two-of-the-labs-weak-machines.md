# 882. The lab left a robbed validator stopped, and `shirk` had grown milder

**A validator that was in a burst of stolen time when the load ended stayed stopped.** So a scenario with both `stolen_percent` and `lives` often failed its last check of links, with status 2. The lab now wakes all first. The test is `no_victim_stays_stopped_…`.

**`shirk` relays nothing, and harms only while leaders take it for sound.** Its new word that it is starved holds for 2.2 s, which is longer than a window, so leaders spared it for most of the windows in which it meant to be drawn. That word also only raised the bar, and D721 is about liars who lower it.
It now takes the word back as soon as it stops saying that it trails, and never tells its true wait. That was found by reading, and has no test of its own.

Neither was released. Both were found by a model that tested resigning, and wrote none of it.
