# The standing benchmark, and the ways in

All on an otherwise idle 32-core AMD EPYC VM, with 1,000 agent processes. Times are in ms.

## `make bench`

The builds took turns, each under its own lab. The first version's lab has no measure over all answers, and its live p99 is its line `storm_p99_ms`.

| Build | Seed | Storm p99 | Damaged | Live | Dead | Absent | Whole | Range p50 | Join p99 | Repair | % of a core | Lookups per CPU-s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| f33c28b | 23201 | | | 2,347 | | | | 695 | | 9,296 | 0.55 | 12,192 |
| | 23202 | | | 3,679 | | | | 912 | | 9,782 | 0.61 | 13,391 |
| | 23203 | | | 2,309 | | | | 857 | | 8,121 | 0.57 | 10,938 |
| 8ef3dc8 | 23201 | 2,309 | 3,575 | 225 | 2,705 | 1,519 | 565 | 295 | 3,201 | 3,630 | 0.56 | 13,295 |
| | 23202 | 2,527 | 3,700 | 212 | 2,772 | 1,652 | 607 | 301 | 3,083 | 3,743 | 0.60 | 11,478 |
| | 23203 | 2,510 | 5,757 | 234 | 5,984 | 2,699 | 687 | 296 | 3,123 | 3,723 | 0.58 | 11,490 |
| e460a79 | 23201 | 2,292 | 3,038 | 196 | 2,888 | 192 | 801 | 346 | 5,162 | 3,645 | 0.29 | 10,995 |
| | 23202 | 2,499 | 3,224 | 192 | 2,939 | 239 | 786 | 373 | 5,114 | 3,578 | 0.30 | 12,198 |
| | 23203 | 2,401 | 3,816 | 184 | 2,708 | 180 | 879 | 367 | 5,273 | 3,588 | 0.29 | 12,710 |
| Rehearsal: f33c28b | 23001 | | | 3,288 | | | | 510 | | 8,008 | 0.53 | 12,640 |
| 8ef3dc8 | 23001 | 2,472 | 4,483 | 263 | 2,961 | 1,430 | 786 | 290 | 3,243 | 3,875 | | 12,333 |
| a79980a | 23001 | 2,430 | 3,351 | 187 | 2,844 | 230 | 715 | 305 | 4,953 | 3,642 | | 11,673 |

The old labs cut an attempt off after 3 s, and the new one gives it 10. So the old agents also played the same storms under the new lab, just before and not in turns.
The manual's storm, damaged and join p99 for the first version are from this one run.

| Agent | Seed | Storm p99 | Damaged | Live | Range p50 | Join p99 | Gave up |
|---|---|---|---|---|---|---|---|
| f33c28b | 23201 | 10,000 | 10,000 | 2,220 | 564 | 8,190 | 226 |
| 8ef3dc8 | 23201 | 2,400 | 3,500 | 219 | 295 | 3,330 | 0 |
| | 23202 | 2,530 | 3,380 | 225 | 301 | 3,120 | 0 |
| | 23203 | 2,510 | 10,000 | 215 | 297 | 3,230 | 3 |

**Reading.** At this size storm p99 ties with 8ef3dc8, as both wait for the same 2 s of silence. Damaged p99 is lower on each seed, but the ranges overlap. Absent ids, live ids and CPU are
clearly better. Joins, range p50 and whole feeders are clearly worse. Lookups per CPU-second, which this benchmark takes from embedded gateways, have not changed since the first version.

## `fernlab waits`

It times each kind of request through Go, HTTP, DNS and the commands, from and to gateways drawn evenly, on a new connection each time, and checks every answer.
The first runs were at 659d7c0, on seeds 23101 and 23102. These are p50s, lowest and highest of the ways. No answer was wrong or refused, and the largest agent had 18.0 MiB.

| | Field links | Bare loopback |
|---|---|---|
| Lookup | 138-148 | 1.3-1.9; the command 10.7 |
| A feeder | 365-390 | 104-114 |
| Up to 512 gateways | 1,706-1,945; DNS 3,295 | 817-833; DNS 1,741 |
| All 1,000 | 4,153-5,686 | 3,603-3,691 |
| Batch of 100 | 4,047-4,217 | 2,061-2,185 |
| Batch of 5,000, of which 1,000 exist | 5,373-5,827 | 2,692-3,472 |
| Watch of a feeder, and of all, until `synced` | 532-737, 12,374-12,756 | 234-309, 9,980-10,140 |
| Crash to not found; worst of 40 | 2,526-2,554; 2,775 | 2,034-2,043; 2,127 |
| Crash to its feeder's list; worst of 40 | 2,528-2,556; 3,143 | 2,028-2,031; 2,684 |

The worst gap was the small batch, which [is mended](batches.md#ranges-no-longer-pay). The first DNS query for a large feeder [lists it twice](dns.md), by choice. A command pays 9 ms to start.
A run with 5,300 processes failed as agents exited with code 2. Their log was not kept; the likely cause is that machine's limit of 32,768 threads and processes.

The last run, at 1214cb2 on seed 23301, is in the manual. The VM's host was busy then (its cores waited 847 s in all). Again nothing was wrong or refused. A crash took 2,510 to 2,600 to show in an
id, a feeder or a watch, and 3,150 at worst, which misses the 2.5 s asked. Ranges had become much faster: up to 512 took 701 through HTTP, 1,099 in Go, 1,405 through DNS and 1,414 with the command.
**The worst gap left** is the whole fleet: 887 in one HTTP page, but 2,751 in Go and 2,966 with the command, which ask for pages of 256 in turn.

## `fernlab cost`

One run, on the same busy host: 100 agents of each build at once, seed 23302, windows of 15 s.

| | 8ef3dc8 | 1214cb2 |
|---|---|---|
| Calm CPU, µs a second: field links, bare loopback | 3,610, 1,525 | 1,369, 697 |
| Wake-ups a second | 79.7 | 16.5 |
| HTTP lookups per CPU-second | 658 | 1,273 |
| Most resident, MiB | 13.7 | 14.1 |
