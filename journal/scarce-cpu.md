# Scarce CPU in the simulator

## Problem

Computing took no simulated time, so the two worst faults of 8ef3dc8 showed only on real processes, and never twice alike. A starved machine had living
gateways denied and evicted. Sixty agents on a small core collapsed in a storm that the simulator repaired in 3 s.

## Options

| Option | Verdict |
|---|---|
| Add a fixed or random delay to each gateway | Not built. The delay would not grow with what gateways send, and that feedback is the fault |
| Charge the host's real time for each call into the core | Not built. A seed would no longer replay, and the core is under a tenth of an agent's cost |
| Fixed costs, and a queue of processes for each core | Chosen |

A process with a datagram, a request or a due timer joins its machine's queue. In its turn it takes all requests and a millisecond's worth of datagrams, and advances
the core once. It pays 100 µs if it had slept, 20 µs for each datagram in or out, and 230 µs for each request, divided by the machine's speed. Those figures were measured
on agents of 8ef3dc8 on a large AMD EPYC machine. They are kept for later builds, so a simulated gain is the protocol's, and leaves out any saving in the runtime.
A steal stretches every turn. The socket holds 512 datagrams. A machine's gateways run in step in one shard, as a shared channel's do, so a gateway cannot be on both.

Warm-up is free, since a cold start collapses too, and a fleet that has long been running never had one. The checker lets a steal excuse refusals on its machines, and no denial.
It cannot see a wait of over 1.5 s, which P8 would excuse, so `fernlab run` prints the longest. An answer may be that much past its deadline.

## Against real runs

All on the core of 8ef3dc8. The real figures are from [earlier runs](many-machines.md#a-full-core-feeds-on-its-retries) and a review, and were not repeated.

| Case | Real | Simulated |
|---|---|---|
| 60 to a small core, calm | 36% busy | 32% on the busiest at speed 0.25; 49% at 0.16 |
| The same in `storm-front` | Collapse: 368 of the living evicted, 114 denials | At 0.25, repaired in 2.8 s on both seeds. At 0.16, never repaired, 1,252 evicted and no denial; another seed was cut off unfinished. At 0.12, never repaired, 608 and 377 evicted, 76 and 54 denials |
| 20 to a small core | Every promise kept | The same, at 0.16 |
| 480 on one large core | No repair, and no denial | At speed 1, repaired in 3.1 s. At 0.7 and 0.5, no repair in the front, and no denial |
| Half the fleet starved in `storm-front` | 46 to 123 denials among 300 gateways | `starved` at 1,000, seeds 101 and 107: 16 and 14 denials, 102 and 80 of the living evicted |

We expected a quarter of the speed to be enough for the collapse, since it matches the calm figure. It is not. Under load those machines also lost a fifth of their time to the host
and a sixth to the network's tunnel, which leaves 0.16, and `storm-crowded` uses that. So the model finds the collapse, with its feedback, but needs about a third less
speed than a calm core shows. It compares protocols. It does not tell how many agents a machine holds.

`starved` first had up to 30 gateways a machine and lost up to 97%. One seed then waited 1.67 s for a turn, which is beyond P8, so it now has up to 24 and 96.5%.
Three seeds waited 1.07 s at most. At 300 gateways its first form denied nobody on two seeds: play it at 1,000.

## Where it stands

With [retries that allow for lag](crowds.md) and the quicker verdicts, `storm-crowded` at 1,000 repaired in each of seeds 8801 to 8810, in 16 s on average, and denied and evicted nobody. 1,495 requests gave up.
Before those two changes it never repaired in four seeds of four, and up to 50,000 gave up in each. So no further rule for shedding clients was built.
