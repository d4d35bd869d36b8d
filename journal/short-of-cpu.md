# Being short of CPU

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
| 1 s | It drops the queries that only pass through it |

Lag has its own field. Stated as slack it would slow hedges, and every verdict on the starved gateway's neighbors.

A suspect's silence starts to count after eight times the square of the lag, in seconds, up to 20 s. If two neighbors have just begun to lag, every suspect gets 8 s, since it may share their machine and be unable to say so.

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

So the fault is rare now, and not gone. Neither bad run was traced. Both evicted about 140 at once, which suggests that a machine can freeze before any two of its gateways have spoken.
The last row was removed for its denials before the row above it showed the same, so it may be no worse. It did repair sooner, once in 29 s, and deserves more runs.

The second and third rows also wrote a trace to a file, and the third was not committed. A flat 30 s for any lagging neighbor was tried too, but that run had the second fault below, so it shows nothing.

## What we had wrong

- We took the lag for a bound on the next wait. A starved agent got 2 ms of processor every 3 s, so one turn over a full socket lasted 20 s, and its last word had been a lag of 0.5 s.
  That is outside the promise, which needs a run every 1.5 s, but it is what a real runaway process does. Only what its machine's other gateways managed to say protects it.
- Lag counted as recurring if the last report was under 4 s old. The worst starved report less often than that, and so told their neighbors that they had recovered. The wait itself is now taken off.
- A lag that hovered about the threshold was announced and withdrawn again and again. It is now stated until it has gone altogether.

## The price

A gateway that dies while its machine is starved is denied up to 30 s later, and its place stays empty as long. In no run of the chosen rules was the fleet exact again 34 s after the processor came back, where 8ef3dc8's rules took 23 s from the last death.
Ending the wait when its machine's other gateways recover has not been tried.

480 agents on one core, with nothing else starving them, denied and evicted nobody, and were exact 18 and 13 s after the storm (c25e540 and d51a6d4). Of about 17,000 requests, 572 and 424 gave up.
The simulator's `storm-crowded` at 1,000 is harsher. At 078a0ff it evicted 29,071 of the living and never repaired. Since c25e540 most machines keep up, but a tenth of the gateways still lagged by a second 30 s after the front.
By then over half of the datagrams are queries, their receipts and their answers. The simulator has no runtime to refuse clients.

`fernlab chaos --mode clean --vary links,pairs,cpu --seed 9201297` denied a gateway at d51a6d4, the one such run in 4,000. It fell silent for 2.2 s just after a steal of 98%, before it had stated any lag. Whether it ran every 1.5 s was not checked.
