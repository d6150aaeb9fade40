# Overdue jobs at a device that has lost its speed

`SlowQosStall.ADeviceAt5PercentThatHoldsLastCopies` stalled for 10.0 to 10.2 s after changes of timing, and for 8.8 to 10.6 s at five other seeds, so it was at the bound of P3.

A trace showed the cause. The server began to leave its groups only 13 s after the slowdown; why so late was not traced. Until then overdue jobs got exactly the critical rate, 48 of 100 units/s, and due jobs the rest, although no reservation could be met.

| Change | Longest stall at seeds 1, 5 and 6, s |
| --- | --- |
| none | 10.03, 10.55, 9.71 |
| a higher critical rate once the server departs | 10.02, 10.55, 9.71 |
| **the critical rate also gets the floor that the device has lost,** as the ordinary overdue rate does | 7.82, 8.04, 6.11 |

The first guess failed because the stall comes before the departure. The chosen rate is at most 75% of the device, and unchanged at its full speed. The lowest reservation windows were 39, 33 and 52%, against 34, 14 and 20%.
