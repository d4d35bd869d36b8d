# With certificates, the hottest feeder was refused for a whole run

## The problem

In a [storm at 60,000](time.md) on real machines, 6,321 of 11,239 refused requests were about one feeder of 17. No fault had touched it, and its machine had time to spare.
It drew 240 ranges a second. Those were answered for 4 s, and after a hiccup two thirds were refused until the load ended. Two earlier runs had refused the same feeder.

Its machine took in 3,000 demands for proofs a second. A crowded feeder has collectors list its members, so that those are called only once for all. But a list has no proofs, and at this size nearly every origin is a stranger.
So each origin asked every member for its certificate, which took a datagram each and about the member's whole budget. A late proof was then demanded from the collector too. Proofs go before answers, so the lists starved, and all asked again.

No simulated storm had shown it. In a fleet of 1,000, all origins have the proofs after four seconds.

## The options

We gave one feeder of 17, in a simulated fleet of 5,000 with certificates, 260 ranges a second for 19 s. No origin asked twice. The members paused for 0.6 s. Each row is one run.

| Rule | Gave up | Median | Storm p99 |
|---|---|---|---|
| Before | 483 | 5.7 s | 10 s |
| [An origin that lacks over four proofs calls the members itself](patches/crowd-origin-lacks-proofs.patch) | 1 | 3.0 s | 8.9 s |
| No collectors for any crowd | 0 | 0.77 s | 2.6 s |
| **With certificates and a good link, collectors only from 2.2 times the budget** | 0 | 0.94 s | 2.9 s |

Calls are cheaper than they look, since a busy member answers twenty in one bundle, and the origin that gets it passes the certificate on.
The origin's rule left several other ways to a collector, such as any retry, and those kept the demands coming.

## The price

Where the origins already have the proofs, collectors were the cheaper way. These are 600 gateways, and a feeder of 20 that loses one member.

| Ranges a second | Storm p99, before and after | MB, before and after |
|---|---|---|
| 150 | 3.7; 2.9 s | 17; 37 |
| 350 | 3.7; 4.1 s | 38; 97 |
| 900 | 4.0; 4.9 s | 74; 168 |

None gave up.

## That was not enough

Of the next four runs at 60,000, three carried their hottest feeders, one of which had 59 members. In the fourth, one of 36 was refused for the first 35 s. Some of its members were on a machine that lost half of its CPU.
So the threshold is gone again, but for long chains. [A feeder's cost no longer follows its crowd](feeder-cost.md).
