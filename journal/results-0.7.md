# The results of 0.7.0

These are all the runs behind [the manual's figures](../docs/benchmarks.md). They were made in the release's last two hours, while fixes still landed, so each section names its commit. "Old" is release 0.6.1 (b19cef47).
The machine was a quiet virtual one with 32 cores (AMD EPYC) and 128 GiB. Its host had other tenants. No seed had been tuned on, except that of the standing benchmark.

## The standing benchmark

This is d8bd5da5, with `make bench GATEWAYS=1000 SEED=690412`, and no warm-up. Every promise held in each storm, and no running gateway was denied. [An earlier build](bench-0.7.md) had a p99 of 8.2 s in `mixed-storm`, which [the brief holds](brief-holds.md) have taken back.

| p99 in ms | 1: old | 2: new | 3: old | 4: new | 5: old | 6: new |
|---|---|---|---|---|---|---|
| Storm | 2,315 | 2,268 | 2,351 | 2,375 | 2,294 | 2,359 |
| Live | 173 | 175 | 157 | 212 | 163 | 163 |
| Dead ids | 2,879 | 2,775 | 2,818 | 2,814 | 2,782 | 2,782 |
| Absent ids | 150 | 194 | 193 | 235 | 200 | 337 |
| Whole feeders | 564 | 585 | 620 | 602 | 657 | 569 |
| Damaged feeders | 3,186 | 3,079 | 3,182 | 3,236 | 3,124 | 3,139 |
| Join | 4,977 | 4,457 | 4,910 | 4,558 | 4,925 | 4,597 |
| `storm_p99_ms`, the older measure of lookups | 170 | 167 | 163 | 212 | 156 | 188 |
| Repair, in all | 3,444 | 3,499 | 3,656 | 3,504 | 3,598 | 3,497 |
| Idle bytes a second | 98 | 98 | 98 | 99 | 98 | 99 |
| Lookups for a CPU-second | 7,104 | 8,789 | 8,359 | 9,268 | 8,357 | 7,917 |
| `mixed-storm`: storm | 6,063 | 6,341 | 5,993 | 6,230 | 6,152 | 6,509 |
| Live | 1,474 | 1,482 | 1,473 | 1,526 | 1,483 | 1,530 |
| Dead ids | 9,835 | 8,403 | 8,133 | 8,721 | 8,949 | 8,853 |
| Absent ids | 9,340 | 1,269 | 3,655 | 2,981 | 9,041 | 1,694 |
| Whole feeders | 4,247 | 4,182 | 3,819 | 4,501 | 4,042 | 4,451 |
| Damaged feeders | 9,194 | 8,678 | 9,234 | 9,730 | 8,978 | 9,493 |
| A stream has named all survivors | 2,757 | 2,597 | 2,517 | 2,337 | 2,690 | 2,606 |
| Join | 14,635 | 12,544 | 14,554 | 14,891 | 15,790 | 12,985 |
| Requests that gave up | 1 | 1 | 2 | 3 | 3 | 3 |
| CPU time of the whole run, s | 1,888 | 1,873 | 1,757 | 1,843 | 1,822 | 1,812 |
| Time that the cores waited for their host, s | 73 | 13 | 5 | 13 | 13 | 13 |

## The scoreboard

This is dba89d45 on seeds 811201 to 811205, and the searches on the first of those. Each figure reads `old>new`, or stands once if they agree. The table of [how long a denial takes](../docs/storms.md#how-long-a-denial-takes) is of the same commit.

| Storm | Gave up | Excused denials | Marked | Violations | Storm p99 | Dead | Damaged | Join | Repair | MB |
|---|---|---|---|---|---|---|---|---|---|---|
| fades | 68>28 | 0 | 12>0 | 0 | 8.3>6.4 | 8.1>7.0 | 10.0>9.8 | 4.2>4.1 | 9.0>8.7 | 425>398 |
| sites | 39>21 | 386>395 | 629>494 | 0 | 7.9>5.9 | 6.1>5.0 | 10.0 | 4.2>4.1 | 7.7>4.9 | 403>387 |
| cuts | 20>14 | 5>4 | 2616>2370 | 0 | 5.5>5.6 | 6.0>6.2 | 10.0 | 4.1 | 4.1>4.4 | 457>443 |
| storm-weather | 102>138 | 0 | 185>0 | 0 | 9.0>9.5 | 9.4>10.0 | 10.0 | 4.1 | 0.6 | 519>510 |
| mixed-storm | 33>32 | 0 | 20>0 | 0.4>0 | 7.8>8.0 | 9.3>9.5 | 10.0 | 13.4>13.3 | 2.1 | 333>326 |
| storm-random | 44706>28850 | 9>5 | 1959>1931 | 1>0 | 6.8>6.9 | 6.6>6.7 | 8.5>7.9 | 20.3>18.5 | 6.3>7.2 | 639>590 |
| reclosers | 0 | 0 | 2>0 | 0 | 4.6>3.1 | 5.4>3.4 | 6.0>5.0 | 5.5 | 2.3>2.2 | 219>212 |
| black-start | 0 | 0 | 8445>8437 | 0 | 4.8 | 2.7>2.8 | 5.0>5.2 | 4.9 | 0.7 | 212>205 |
| partition | 0 | 20>22 | 2637>2642 | 0 | 2.9>3.0 | 3.9>4.0 | 5.0>5.1 | 0.6 | 3.8 | 82 |
| storm-scattered | 0 | 0 | 0 | 0 | 2.6 | 2.8 | 3.3>3.4 | 4.3>4.1 | 3.4 | 83>81 |
| storm | 0 | 0 | 0 | 0 | 3.1>2.5 | 3.5>3.0 | 4.0>3.8 | 5.0>4.5 | 3.5 | 63>59 |

By seed, the new build gave up 65, 0, 36, 35 and 4 requests in `fades`; 43, 26, 10, 20 and 8 in `sites`; 7, 9, 10, 21 and 24 in `cuts`; 157, 119, 157, 100 and 159 in `storm-weather`; 23, 39, 72, 15 and 9 in `mixed-storm`; and 3,408, 0, 0, 140,668 and 174 in `storm-random`.

In the searches, `walls` 81120100150 missed its repair, and `merges` 81120100015, 81120100061 and 81120100072 denied. Old denied in as many merges. None of these was traced.

### A new denial

    fernlab chaos --mode clean --vary walls --shapes faults --seed 81120100143 --brief

Among 35 gateways, two hear only one other from the start. That one has 64 kbit/s, and busy clients of its own. At 17.6 s, five gateways that include those two are blocked from all but that one. At 25.9 s, a stream gives a running gateway as `down`.
Saved with `--write`, and replayed with `--script FILE --seed 1 --answers-only`, **the new build denied in 5 runs of 17, and old in none of 20.** Both had a refusal in every run. An earlier build, e2010fdb, also denied in 5 of 17, so the brief holds are not the cause. The saved case `district-grows-around-two-deaf-ones` denies in 6 of 12 replays, and is marked under [the weak bridge](bugs/k36-bridge-denies-healthy-gateways.md). All six denials came 8.3 to 8.8 s into the block, when a hold reaches its deadline. It was found minutes before the release, and was not traced further.

## A control center

This is 885fbc13, with `fernlab center --gateways 600` and seeds 81101 to 81103. Old and new took turns as the center of the same fleet. Each cell has thousands of answers a second, for the three seeds.

| Load | Old | New |
|---|---|---|
| `http`, one core | 18.4, 22.5, 19.1 | 22.6, 24.9, 20.8 |
| `pipelined` | 22.2, 25.7, 22.6 | 37.1, 37.1, 35.2 |
| `tls` | 17.8, 21.0, 18.5 | 18.5, 19.0, 22.4 |
| `batch` | 55.9, 56.1, 56.2 | 54.2, 36.9, 60.1 |
| `dns` | 28.0, 26.0, 27.5 | 25.1, 22.4, 27.7 |
| `field`, two cores | | 20.0, 20.0, 20.0, with a p99 of 112, 199 and 113 ms |
| `storm`, two cores | | 15.5, 14.6, 15.3 |
| `storm`, three cores | | 15.4, 15.0, 15.2 |
| `even`, two cores, certificates | | 20.0, 20.0, 20.0 |
| `restart`, the same | | 19.9, 19.9, 19.9 |

A trial at cf9d3667, on seed 1, gave 21.7 against 23.0 for `http`, 56.4 against 57.3 for `batch`, 20.0 for `field` and 14.7 for `storm`.
A third core does not help in a storm: the center then used only 1.6 to 1.8 cores. [The known cause](center-speed.md#under-load) is that all connections come to wait for dead ids.

## Ways in, repair, and a center among 60,000

Each is one run at 885fbc13, and the manual has its figures.

- An earlier run of `fernlab waits`, at cf9d3667 on seed 1, had lookups of 0.10 to 0.13 s and feeders of 0.25 to 0.30 s. [Release 0.6.0](results-before-0.7.md#ways-in) had feeders of 0.21 to 0.24 s on another seed, and 20.4 MiB against 23.7. The two builds were not run in turn.
- An earlier run of `fernlab scaling`, at cf9d3667 on seed 1, repaired lines of 1,000, 4,000 and 16,000 in 2.5, 2.8 and 3.4 s.
- The watch of 60,000 took 6.5 s to sync, and a first lookup's p99 was 482 ms. An earlier build had 5.0 s and 380 ms on seed 7412.

## Beside the alternatives

fernmoor is 3704015d. It ran beside `etcd-short-lease` and `memberlist-lan`, and the other four ran together before that. No system gave a wrong address.

| System | Calm, ms | Lookups for a CPU-second | Idle B/s | Own side, % | Living p99, ms | Dead returned, % | Denied: median, worst, s | Survivors: median, worst, s |
|---|---|---|---|---|---|---|---|---|
| `fernmoor` | 0.376 | 6,590 | 81.1 | 100 | 38.9 | 0 | 2.21, 3.75 | 0.108, 1.36 |
| | 0.464 | 6,120 | 81.3 | 100 | 35.3 | 0 | 2.23, 4.19 | 0.175, 1.48 |
| | 0.401 | 6,760 | 81.3 | 100 | 35.8 | 0 | 2.22, 2.55 | 0.169, 1.52 |
| `etcd-short-lease` | 1.32 | 1,670 | 850 | 80.4 | 2.77 | 3.6 | 1.70, 2.21 | 1.77, 2.22 |
| | 1.76 | 1,610 | 852 | 79.1 | 2.49 | 4.0 | 1.68, 2.21 | 2.20, 2.21 |
| | 1.41 | 1,680 | 851 | 79.7 | 2.96 | 4.2 | 1.85, 2.38 | 2.32, 2.38 |
| `etcd` | 1.72 | 1,860 | 255 | 78.1 | 2.87 | 18.6 | 8.58, 10.1 | 9.58, 10.1 |
| | 1.78 | 1,470 | 254 | 77.3 | 4.03 | 18.2 | 8.07, 10.1 | 9.11, 10.1 |
| | 1.65 | 1,780 | 254 | 79.5 | 3.59 | 18.0 | 8.65, 10.2 | 9.17, 10.2 |
| `memberlist-lan` | 0.0086 | 1,350,000 | 140 | 100 | 0.239 | 30.3 | 13.4, 22.4 | 17.0, 22.7 |
| | 0.010 | 1,270,000 | 139 | 100 | 0.185 | 31.9 | 13.1, 19.5 | 18.2, 24.0 |
| | 0.011 | 1,520,000 | 140 | 100 | 0.391 | 31.5 | 13.5, 19.1 | 18.5, 25.4 |
| `memberlist-wan` | 0.0079 | 655,000 | 128 | 100 | 0.405 | 100 | 104, 166 | 124, 166 |
| | 0.0098 | 355,000 | 101 | 100 | 169 | 100 | 97.7, 152 | 130, over 180 |
| | 0.0093 | 497,000 | 103 | 100 | 0.345 | 100 | 103, 145 | 134, 163 |
| `discv5-tuned` | 16.6 | 37.8 | 182 | 99.8 | 2,810 | 100 | Over 180 | |
| | 18.0 | 34.1 | 184 | 99.9 | 2,800 | 100 | Over 180 | |
| | 16.5 | 36.2 | 184 | 99.8 | 2,140 | 100 | Over 180 | |
| `kademlia` | 4.61 | 26.5 | 3,000 | 99.0 | 11,600 | 25.2 | 45.7, 155 | |
| | 4.20 | 24.4 | 2,940 | 99.0 | 10,100 | 22.9 | 55.6, 135 | |
| | 4.48 | 21.3 | 3,280 | 99.1 | 10,100 | 23.1 | 55.6, 167 | |

**Two of fernmoor's figures are worse than [those that stood in the manual](results-before-0.7.md#beside-the-alternatives).** It makes 6,590 lookups for a CPU-second, against 9,570 at 6943fc5. After the kill, the p99 for the living is 36 ms, against 20. Neither is traced.

For the first, `compare -quick fernmoor` then ran in three turns of three copies each, on 0.6.1 and on 10a7c59d. Most of the loss is the machine's or older than this release, but **9% is new.** Both builds send 2.8 datagrams for a lookup.

| Lookups for a CPU-second | First turn | Second | Third |
|---|---|---|---|
| Old | 6,502, 6,657, 6,617 | 7,254, 6,771, 7,437 | 6,778, 6,671, 6,809 |
| New | 5,989, 5,795, 5,735 | 6,392, 6,637, 6,642 | 6,131, 6,154, 5,918 |

## What is left

- Trace [the new denial](#a-new-denial), and give it a marked test.
- Profile a lookup on both builds. The change of cipher to AES-SIV is a guess that nobody has tested.
- Measure [the feeders behind a block, and the cost of certificates](results-before-0.7.md), which this release has not.
