# What limits an agent's rate

In `./run benchmark`, an agent used its I/O threads only from 97% of its loop's time, and only for transfers of 120 us or more. Two runs of 2 s each on an idle machine gave:

| Threshold | 8 KiB reads/s | 8 KiB writes/s |
| --- | --- | --- |
| 97% and 120 us | 131,600; 123,300 | 76,200; 75,100 |
| 50%, no minimum | 154,300; 152,600 | 79,600; 77,700 |
