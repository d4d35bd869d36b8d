# The baseline: the old core under the new checker

Commit 2d11d63, tagged `baseline`, has the core of 68a61b5 with the stricter checker and the new scenarios. Later cores are compared with these figures.
Each is from one seed. Times are in ms, and the first six columns are [storm p99](../docs/checker.md#the-measure) over all answers and for each kind alone.
10,000 means that over 1% of the worst window gave up or was denied. "Fails" counts violations. No run had a wrong gateway (P1).

## 1,000 simulated gateways

    fernlab sweep --gateways 1000 --seed 1101

15 of 54 fail: `storm-front`, `storm-weather`, `slow-survivors`, `storm-random`, `distant-survivor`, `unreachable-neighbors`, `crash-loop`, `small-budget`, `lossy`, `slow-radio`, `slow-radio-sized`, `mixed-links`, `radio-feeders`, `links-random`, `shared-channel`.
Only `distant-survivor` and `unreachable-neighbors` deny live gateways. The other failures are refusals and unfinished repairs.

| Scenario | All | Live | Dead | Absent | Whole | Damaged | Gave up | Denied | Repair, s | Join p99 | MB sent | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `calm` | 492 | 149 | 313 | 343 | 605 |  | 0 | 0 | 0.5 | 217 | 30 |  |
| `faultless` | 478 | 148 |  | 318 | 663 |  | 0 | 0 | 0.0 |  | 184 |  |
| `idle` |  |  |  |  |  |  | 0 | 0 | 0.0 |  | 19 |  |
| `rollout` | 489 | 149 | 736 | 436 | 648 | 625 | 0 | 0 | 0.5 | 528 | 96 |  |
| `storm` | 7,162 | 151 | 7,897 | 7,115 | 704 | 7,752 | 0 | 0 | 4.1 | 1,119 | 85 |  |
| `storm-scattered` | 8,893 | 165 | 10,000 | 6,484 | 6,051 | 10,000 | 11 | 0 | 3.4 | 614 | 113 |  |
| `storm-survivors` | 7,628 | 291 | 8,224 | 7,934 | 734 | 8,480 | 0 | 0 | 4.0 | 1,290 | 91 |  |
| `one-crash` | 10,000 | 147 | 10,000 | 6,460 | 6,943 | 10,000 | 90 | 0 | 4.4 |  | 122 |  |
| `storm-front` | 10,000 | 5,567 | 10,000 | 10,000 | 5,403 | 10,000 | 4,916 | 0 | 4.6 | 1,116 | 527 | P9 988 |
| `storm-weather` | 10,000 | 1,233 | 10,000 | 10,000 | 10,000 | 10,000 | 7,739 | 0 | 0.6 | 824 | 555 | P9 1,553 |
| `slow-survivors` | 10,000 | 10,000 | 10,000 | 10,000 | 2,106 | 10,000 | 8,178 | 0 | never |  | 168 | P2 1, P4 5,432, P9 501 |
| `storm-random` | 10,000 | 196 | 8,796 | 10,000 | 8,557 | 10,000 | 83 | 0 | 0.6 | 16,207 | 269 | P9 4 |
| `distant-survivor` | 10,000 | 10,000 | 10,000 | 10,000 | 2,487 | 10,000 | 142 | 927 | never |  | 115 | P4 662, P8 290, P9 5, target 1 |
| `unreachable-neighbors` | 10,000 | 10,000 |  | 253 | 10,000 |  | 1 | 786 | 0.5 |  | 126 | P8 792 |
| `blocked-pairs` | 10,000 | 149 |  | 10,000 | 10,000 | 10,000 | 921 | 0 | 1.2 | 414 | 224 |  |
| `crash-loop` | 10,000 | 148 | 10,000 | 9,992 | 598 | 10,000 | 365 | 0 | 0.5 | 409 | 144 | P9 1 |
| `small-budget` | 10,000 | 10,000 | 138 | 313 | 10,000 | 302 | 958 | 0 | never | 4,080 | 120 | P2 1, P4 695 |
| `rejoin` | 477 | 148 | 737 | 407 | 549 | 649 | 0 | 0 | 0.6 | 707 | 159 |  |
| `rejoin-at-once` | 502 | 148 | 246 | 241 | 1,462 | 552 | 0 | 0 | 1.8 | 1,592 | 53 |  |
| `hub-pointers` | 528 | 148 | 248 | 571 | 4,134 | 559 | 0 | 0 | 3.0 | 4,768 | 65 |  |
| `partition` | 6,964 | 199 | 7,490 | 7,020 | 633 | 7,141 | 0 | 0 | 3.8 | 220 | 99 |  |
| `partition-interleaved` | 8,355 | 289 | 8,833 | 8,355 | 5,143 | 10,000 | 12 | 0 | 3.5 | 216 | 158 |  |
| `restart` | 581 | 149 | 318 | 255 | 680 |  | 0 | 0 | 0.8 | 6,651 | 104 |  |
| `garbage` | 8,588 | 187 | 318 | 8,588 | 10,000 |  | 17 | 0 | 2.4 | 225 | 114 |  |
| `garbage-overload` | 10,000 | 10,000 | 319 | 10,000 | 10,000 |  | 1,008,149 | 0 | 2.3 | 220 | 221 |  |
| `garbage-only` | 10,000 | 1,958 | 318 | 10,000 | 10,000 |  | 53 | 0 | 3.3 | 225 | 157 |  |
| `loops` | 486 | 148 | 319 | 3,376 | 3,591 |  | 0 | 0 | 0.6 | 220 | 54 |  |
| `loops-overload` | 10,000 | 10,000 | 316 | 10,000 | 10,000 |  | 971,138 | 0 | 0.6 | 221 | 166 |  |
| `start-tree` | 1,375 | 148 |  | 1,962 | 3,703 |  | 0 | 0 | 2.4 | 6,526 | 103 |  |
| `start-line` | 2,216 | 147 |  | 2,067 | 3,710 |  | 0 | 0 | 2.7 | 6,801 | 115 |  |
| `start-sorted-line` | 871 | 147 |  | 1,780 | 2,371 |  | 0 | 0 | 2.0 | 6,136 | 79 |  |
| `start-zigzag` | 873 | 148 |  | 1,620 | 3,696 |  | 0 | 0 | 2.2 | 6,270 | 89 |  |
| `start-misnamed` | 2,356 | 148 |  | 1,914 | 3,669 |  | 0 | 0 | 2.8 | 6,876 | 115 |  |
| `start-in-star` | 3,738 | 230 |  | 4,478 | 4,834 |  | 0 | 0 | 4.8 | 8,856 | 111 |  |
| `start-out-star` | 4,236 | 149 |  | 4,532 | 5,159 |  | 0 | 0 | 5.5 | 9,554 | 113 |  |
| `start-double-ring` | 1,001 | 148 |  | 1,795 | 3,663 |  | 0 | 0 | 2.2 | 6,386 | 94 |  |
| `start-clumps` | 1,512 | 147 |  | 2,027 | 3,724 |  | 0 | 0 | 2.5 | 6,566 | 112 |  |
| `start-two-overlays` | 564 | 148 |  | 1,069 | 2,203 |  | 0 | 0 | 1.5 | 5,715 | 76 |  |
| `hot-id` | 584 | 585 | 1,286 | 273 | 667 | 268 | 0 | 0 | 0.4 | 408 | 66 |  |
| `hot-dead-id` | 8,593 | 510 | 9,180 | 308 | 675 | 7,011 | 11 | 0 | 3.7 | 217 | 175 |  |
| `hot-feeder` | 1,004 | 150 | 319 | 259 | 1,042 | 319 | 0 | 0 | 0.5 | 223 | 51 |  |
| `overload` | 707 | 299 | 642 | 267 | 924 | 654 | 0 | 0 | 0.5 | 306 | 152 |  |
| `ramp` | 694 | 298 | 2,362 | 244 | 861 | 582 | 0 | 0 | 0.5 | 308 | 307 |  |
| `lossy` | 10,000 | 2,201 | 319 | 4,836 | 10,000 |  | 412 | 0 | 9.5 | 220 | 212 | P4 161, P9 250 |
| `wide-ranges` | 497 | 148 | 323 | 374 | 633 | 298 | 0 | 0 | 0.4 | 216 | 53 |  |
| `slow-radio` | 10,000 | 1,810 | 10,000 | 10,000 | 10,000 | 10,000 | 1,645 | 0 | 10.9 | 5,004 | 171 | P4 417, P9 646 |
| `slow-radio-sized` | 10,000 | 1,314 | 10,000 | 10,000 | 10,000 | 10,000 | 1,423 | 0 | 10.1 | 3,779 | 161 | P4 419, P9 544 |
| `mixed-links` | 10,000 | 495 | 10,000 | 10,000 | 10,000 | 10,000 | 319 | 0 | 9.5 | 2,815 | 172 | P4 3, P9 18 |
| `radio-feeders` | 10,000 | 1,089 |  | 2,416 | 10,000 |  | 562 | 0 | 0.0 |  | 181 | P4 562 |
| `links-random` | 2,685 | 1,026 | 248 | 1,765 | 10,000 | 10,000 | 220 | 0 | 49.5 | 2,407 | 528 | P4 130, P9 83 |
| `shared-channel` | 10,000 | 10,000 | 10,000 | 10,000 | 10,000 | 10,000 | 18,202 | 0 | never | 47,086 | 768 | P4 668, P9 6,402, target 2 |
| `small-mtu` | 7,811 | 207 | 8,255 | 7,217 | 830 | 8,140 | 0 | 0 | 3.6 | 1,413 | 145 |  |
| `acceptance` | 9,981 | 2,050 | 9,920 | 8,669 | 10,000 | 10,000 | 42 | 0 | 3.6 | 6,776 | 355 |  |
| `mixed` | 10,000 | 637 | 10,000 | 10,000 | 10,000 | 10,000 | 722 | 0 | 0.8 | 11,845 | 224 |  |

## 8,000 simulated gateways

    fernlab sweep SCENARIO... --gateways 8000 --seed 1101

7 of 13 fail: `storm-survivors`, `storm-front`, `storm-weather`, `slow-survivors`, `rejoin`, `radio-feeders`, `slow-radio`. `storm-survivors` and `rejoin` pass at 1,000.

| Scenario | All | Live | Dead | Absent | Whole | Damaged | Gave up | Denied | Repair, s | Join p99 | MB sent | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `storm` | 8,479 | 309 | 9,163 | 8,357 | 758 | 9,057 | 4 | 0 | 4.6 | 2,171 | 740 |  |
| `storm-scattered` | 8,372 | 332 | 10,000 | 8,368 | 3,346 | 10,000 | 75 | 0 | 4.0 | 817 | 1,100 |  |
| `storm-survivors` | 10,000 | 408 | 10,000 | 10,000 | 1,230 | 10,000 | 3,067 | 0 | 9.0 | 2,175 | 795 | P9 61 |
| `storm-front` | 10,000 | 10,000 | 10,000 | 10,000 | 1,469 | 10,000 | 72,891 | 0 | 6.3 | 1,217 | 4,694 | P9 25,969 |
| `storm-weather` | 10,000 | 10,000 | 10,000 | 10,000 | 10,000 | 10,000 | 108,289 | 0 | 4.7 | 1,215 | 5,825 | P9 44,068 |
| `slow-survivors` | 10,000 | 10,000 | 10,000 | 10,000 | 1,027 | 10,000 | 71,267 | 0 | never |  | 1,137 | P4 47,533, P9 1,630, target 1 |
| `rejoin` | 10,000 | 306 | 10,000 | 8,165 | 645 | 10,000 | 491 | 0 | 1.0 | 834 | 1,455 | P9 232 |
| `rejoin-at-once` | 783 | 305 | 486 | 890 | 5,526 | 623 | 0 | 0 | 4.3 | 3,436 | 505 |  |
| `restart` | 3,650 | 315 |  | 3,246 | 4,362 |  | 0 | 0 | 6.0 | 10,520 | 1,101 |  |
| `partition` | 8,010 | 329 | 8,614 | 7,937 | 695 | 8,515 | 1 | 0 | 4.2 | 222 | 801 |  |
| `partition-interleaved` | 8,642 | 407 | 10,000 | 8,219 | 833 | 10,000 | 124 | 0 | 4.9 | 214 | 1,572 |  |
| `radio-feeders` | 10,000 | 10,000 |  | 2,291 | 10,000 |  | 11,968 | 0 | never |  | 1,824 | P4 11,968, target 1 |
| `slow-radio` | 10,000 | 5,043 | 10,000 | 10,000 | 10,000 | 10,000 | 26,610 | 0 | 16.0 | 8,104 | 1,657 | P4 6,350, P9 4,935 |

## 1,000 agent processes

`make bench SEED=1101`, one run on a 32-core AMD EPYC VM that was busy with other work. The last figure suffers most from that, so time it alternately before comparing.

    answers_storm_p99_ms 7763
    live_ids_p99_ms 265
    dead_ids_p99_ms 8158
    absent_ids_p99_ms 7586
    whole_feeders_p99_ms 771
    damaged_feeders_p99_ms 8333
    answers_gave_up 0
    answers_denied 0
    join_p99_ms 1252
    storm_p99_ms 269
    repair_ms 3780
    hops_mean 1.70
    idle_bytes_per_gateway_s 141
    lookups_per_cpu_s 10481
