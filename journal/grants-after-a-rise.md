# Grants held a rising load down

`Grants.ReachEveryHostWithin500MillisecondsOfAStorm` failed at one of its seeds after unrelated changes: 1.1 s after its start, a single greedy disk had a grant of 5,579 units/s in a pool of 8,000.

One of the four servers reported that it was saturated, and counted with its budget of 2,000. The other three counted with their present rate, which was an average over a second, and read 294, 672, 966 and 1,193
in the first four reports. Seeds at which all servers or none were saturated had hidden that.

A server with room now counts with its latest report's rate if that exceeds the average by a quarter. The plain maximum of the two was rejected on paper: it would add the noise of single reports to every steady budget. The factor is chosen, not measured.
