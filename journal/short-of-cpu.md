# Being short of CPU

The allowances on this page have since been [replaced](busy-or-starved.md).

## Problem

Two cores ran 150 agents each through a moving storm, and two processes of the highest priority took one of them for 35 s. 125 lookups denied the living, and 704 neighbors were evicted alive.
A starved agent never said so. Tries piled up in its socket, it echoed only the last, and both ends counted the rest as lost. So they sent everything twice, and probed all neighbors every 2 s.

## The rules

The driver reports how long datagrams and timers have waited. The *lag* is the recent peak of that, from 50 ms to 2 s. It halves in 2 s if it recurs, and in 0.5 s after a single pause.

| From | What happens |
|---|---|
| Any lag, at either end | An echo tells nothing of loss or round trip. Waits grow by both lags, and the gap between alarms by 100 times the gateway's own |
| 120 ms | No copies, and no relays for strangers. If it recurs, the warning `short_of_cpu`. An accused gateway answers all its neighbors in one datagram, through one of them |
| 250 ms, recurring | All neighbors are told, and again when it ends. They route around it, leave it out of alarms, and take over no verdict on it. It asks for no receipts |
| 500 ms, even once | It shows life before all else, as described under [the onset](#the-onset) |
| 1 s | It drops the queries that only pass through it |

Lag has its own field. Stated as slack it would slow hedges, and every verdict on the starved gateway's neighbors.

A suspect's silence starts to count after eight times the square of the lag, in seconds, up to 20 s. If two neighbors have just begun to lag, every suspect gets 8 s, since it may share their machine and be unable to say so. Once no neighbor lags, that is 3 s.

## Options

Real processes, on a host that other work kept busy. Each row is one run unless it says otherwise.

| Allowance | Denied | Living evicted |
|---|---|---|
| None | 125 | 704 |
| Each try waits out both lags (078a0ff) | 56 | 627 |
| And the square of the lag | 56 | 779 |
| And 8 s for all whose tries begin as others start to lag (on the way to c25e540), three runs | 0, 0, 0 | 1, 3, 1 |
| The same at 6aea8d0, five runs | 0 in each | 0, 0, 0, 2, 0 |
| The same rules on later commits, four runs | 0, 0, 0, 7 | 1, 0, 0, 137 |
| And taking over verdicts that allowed for the lag (9becc35), two runs | 9, 0 | 144, 5 |

So the fault is rare now, and not gone. Later bad runs are [traced below](#processes-that-stop-for-many-seconds).
The last row was removed for its denials before the row above it showed the same, so it may be no worse. It did repair sooner, once in 29 s, and deserves more runs.

The second and third rows also wrote a trace to a file, and the third was not committed. A flat 30 s for any lagging neighbor was tried too, but that run had the second fault below, so it shows nothing.

## What we had wrong

- We took the lag for a bound on the next wait. A starved agent got 2 ms of processor every 3 s, so one turn over a full socket lasted 20 s, and its last word had been a lag of 0.5 s.
  That is outside the promise, which needs a run every 1.5 s, but it is what a real runaway process does. Only what its machine's other gateways managed to say protects it.
- Lag counted as recurring if the last report was under 4 s old. The worst starved report less often than that, and so told their neighbors that they had recovered. The wait itself is now taken off.
- A lag that hovered about the threshold was announced and withdrawn again and again. It is now stated until it has gone altogether.

## The price

A gateway that dies while its machine is starved is denied up to 30 s later, and its place stays empty as long. In no run of the chosen rules was the fleet exact again 34 s after the processor came back, where 8ef3dc8's rules took 23 s from the last death.
The wait [now ends](bugs/k23-starved-machines-hold-up-answers.md) when its machine's other gateways recover.

480 agents on one core, with nothing else starving them, denied and evicted nobody, and were exact 18 and 13 s after the storm (c25e540 and d51a6d4). Of about 17,000 requests, 572 and 424 gave up.
## The onset

The independent check (200 gateways, seed 11013, 6a8c2e1) stopped an agent for 1.2 s, let it run for 90 ms and stopped it for 1 s more. One neighbor evicted it, and it was denied.
We copied that in the simulator: 8 to 20 gateways wait 1 to 1.45 s and run for 2 or 40 ms, several times, while others die. Traces showed that such a turn has CPU enough, but only one round's budget of 32 datagrams:

- Lookups that had piled up took half of it, and the same few neighbors were echoed again and again.
- The answer to all neighbors went through the first accuser in the socket, which may have died since.
- A single pause was stated as 120 ms, so even those who heard allowed nothing for the next.
- Callers came last, and went unanswered for three turns. One whose range had grown then denied the gateway, although nobody had evicted it.

Now, after 500 ms, the turn begins unpaced with that answer through two messengers, the replies to callers, and one brief Sync to each neighbor. A single pause is stated as half its length, up to 500 ms.

| Runs with a fault | Before | Without the replies to callers | Chosen (d79faa8) |
|---|---|---|---|
| 250 gateways: an eviction | 6 of 120 | 0 of 120 | 0 of 90 |
| 120 gateways: a denial | 3 of 200 with 8 starved, 0 of 120 with 16 | 2 of 120 with 16 | 0 of 480 with 16 |

`storm` and `one-crash` gave the same figures before and after. `starved` (seed 8801) denied nobody either way, and 4,733 requests gave up before, 5,216 after.

`fernlab chaos --mode clean --vary links,pairs,cpu --seed 9201297` looked like the same fault, and is not. Its gateway got no turn for over 2.5 s, which the promise does not cover. The checker excuses no denial under a steal, however long the stall.

## Processes that stop for many seconds

With the onset mended, nine runs of the two cores denied 0, 0, 0, 1, 0, 0, 0, 0 and 0, and evicted 0, 0, 1, 51, 30, 1, 1, 0 and 0 of the living. None was exact within its window.
Three more logged each long wait and each verdict, on a host with a load of 500. They denied 4, 44 and 0, and evicted 370, 635 and 83.

The starved agents often waited 3 s for a turn, and up to 31 s. In the verdicts that we read, the victim had not run for 4 to 29 s.
Many had last stated a lag of 150 ms or less: a process can go from prompt turns to none, long after its machine's others began to lag. About half of the evictor's neighbors lagged by then.

| Every suspect gets 20 s while | Denied | Living evicted | Median wait |
|---|---|---|---|
| A quarter of the neighbors lag (0b798e7) | 0, 0 | 50, 19 | 3.4 and 3.2 s, from about 1.7 |
| A sixth are a second behind (ebf9bf5) | 2, 0 | 197, 1 | 1.8 and 1.6 s |

In the worse of the last two runs, an eviction came in the first seconds, when the evictor knew of one lagging neighbor and the victim waited 1.6 s or more. Neither rule covers that.
Both were removed. These silences are outside the promise, and the first rule would hold up the verdicts on the truly dead wherever many cores are merely full, which we did not measure.

## Crowded machines

`storm-crowded` (1,000 gateways, 60 to a small core, seed 101) denies nobody, and **never repairs** while its load lasts. Datagrams rise from 6,000 a second to over 50,000, a third of them the calls of ranges, and most gateways lag by a second.

| Change (ef20cd1) | Gave up | Denied | Living evicted | Repaired |
|---|---|---|---|---|
| None (d88e0ef) | 43,634 | 0 | 1 | No |
| Origins refuse ranges from a lag of 200 ms; 500 ms | 21,851; 22,848 | 0 | 2; 5 | No |
| Origins refuse everything from 250 ms, with fewer probes, tries, relays and reports of the lagging | 43,096 | 24 | 3,253 | No |
| Only the simulator changed, to read up to 128 datagrams before a turn sends, as an agent does | 10,977 | 0 | 8 | No |
| That, with refused ranges and fewer relays, probes and reports | 9,150 | 0 | 24 | No |
| That model, with fewer relays and probes, and fewer answers to all below 500 ms | 7,853 | 0 | 33 | No |

We took the clients for the cause, but repair alone keeps the cores full once they are behind. The simulator also makes it worse than it is: it sends after every 8 datagrams read, so a full socket never drains.
With the agent's batches, most lags stay under 500 ms, and the fleet calms down once the load ends. The answers to all neighbors are then up to a fifth of the traffic. None of these changes was kept.
