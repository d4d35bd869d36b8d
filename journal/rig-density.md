# How many agents a small machine holds

The aim was 60 agent processes on each one-core machine. An earlier core, `b4bfa55`, [held 20, and collapsed at 60](many-machines.md#a-full-core-feeds-on-its-retries).
**Sixty was not reached.** On 24 machines, 45 held in its one run. On 250, 30 held in one run of two, and 20 in its one run.

## Every run

All were on one-core AMD EPYC virtual machines, with `--zones 6`. Processors differ by up to a factor of two between machines, and traffic passes a tunnel that runs on the same core.
Each row is one run. Storm and live are p99 in seconds, and 10 means that requests gave up. A cut or heal took up to 5 s to reach 250 machines, which blurs their repair times.

| Commit | Machines × agents | Scenario and seed | Storm | Live | Gave up | Living evicted | False denials | Slowest repair | Promises |
|---|---|---|---|---|---|---|---|---|---|
| f98967a | 24 × 60 | `storm-front` 3301 | 7.4 | 2.7 | 57 | 22 | 0 | 18.6 | Held |
| f98967a | Simulated | The same | 2.4 | 0.18 | 0 | 0 | 0 | 2.4 | Held |
| f98967a | 24 × 60 | `trial-outside` 3302 | 10 | 2.2 | 87 | 28 | 0 | 17.6 | Held |
| bfcd073, with the change to alarms below | 24 × 60 | `storm-front` 3301 | 7.8 | 0.87 | 66 | 0 | 0 | 5.9 | Held |
| 4568ecc, with that change | 250 × 60 | `trial-outside` 3303 | 10 | 10 | 728,907 | 3,648 | **158** | Never | **P1, P4, P8, P9 broken** |
| The same | Simulated | `trial` 3303 | 3.2 | 0.50 | 0 | 0 | 0 | 5.3 | Held |
| 63b0b00 | 250 × 30 | `trial-outside` 3304 | 9.9 | 1.9 | 615 | 0 | 0 | 14.7 | Held |
| 63b0b00 | Simulated | `trial` 3304 | 3.3 | 0.43 | 0 | 0 | 0 | 4.9 | Held |
| b123da4 | 24 × 60 | `storm-front` 3305 | 10 | 4.1 | 263 | 33 | **31** | 13.9 | **P8 broken** |
| b123da4 | 24 × 60 | `storm-front` 3306 | 9.9 | 5.6 | 95 | 26 | **23** | 17.1 | **P1, P8, P9 broken** |
| b123da4 | 24 × 45 | `storm-front` 3307 | 2.9 | 0.45 | 1 | 0 | 0 | 4.2 | Held |
| e460a79 | 250 × 30 | `trial-outside` 3308 | 10 | 1.9 | 1,408 | 69 | **2** | 25.2 | **P1, P8 broken** |
| e460a79 | Simulated | `trial` 3308 | 3.0 | 0.42 | 0 | 0 | 0 | 16.3 | Held |
| e460a79 | 250 × 20 | `trial-outside` 3309 | 3.2 | 0.67 | 0 | 0 | 0 | 16.3 | Held |
| e460a79 | Simulated | `trial` 3309 | 2.9 | 0.34 | 0 | 0 | 0 | 4.5 | Held |

The first three real runs all held, and we took 60 as reached on 24 machines. Two more seeds showed that to be luck.

## Where a full core's time goes

A machine that stays busy is given about 75% of its core: the host withholds the rest. This is one of the busier machines in the front of the first run, by `perf`, in percent of its samples:

| Agents | The tunnel | Other kernel threads | The lab | Idle |
|---|---|---|---|---|
| 45 | 17 | 9 | 8 | 21 |

Of the agents' 45, the core's `Advance` and `Receive` are 13, going to sleep and waking 12, sending 6, and HTTP 4, half of that for the lab's own samples. Nothing in the runtime
stood out, and [what is left is the price of a wake-up](gateway-cost.md#the-agent-what-did-not-pay), so we changed nothing there.

A larger fleet costs each gateway more, since it has more neighbors and longer routes. That, and the warm-up below, is why 250 machines hold fewer each than 24.

## Alarms about nobody

Twice in the first run's return, when no gateway dies, four machines were full and all the others followed within two seconds. The fleet's datagrams went from 25,000 a second to 80,000, and live p99 to 3 s.
The spikes were 60 s apart, so we first suspected a timer, and found none. The size fits an alarm: three late neighbors send one two hops, which is most of 1,440 gateways,
and each then probes all its neighbors. We inferred that, and did not count the messages.

Since 63b0b00 a gateway carries no alarm while it lags, or while several neighbors have just begun to. It still probes its own. On the same seed, the return's live p99 fell from 2.7 to 0.87 s.
Those two builds also differ by other commits. In the simulator at 720, these many requests gave up, before and after:

| Scenario | Seeds | Before | After |
|---|---|---|---|
| `storm-crowded` | 3311, 3312, 3321, 3322, 3323 | 1,784; 24; 449; 411; 97 | 765; 7; 273; **584**; 17 |
| `starved` | 3321 to 3323 | 1,910; 2,480; 228 | 1,875; **2,977**; 210 |

So it helps a crowded fleet, and not a starved one. Later real runs at 60 still filled nearly all cores in the return. In seed 3311, which never repairs, the fleet sends only 1.6 times
what it does with CPU to spare, and no one kind of message is most of the excess.

## The denials

In seeds 3305 and 3306, all denials were of one agent each, on a full core. It was evicted by some 25 neighbors, and came back by itself. The first answered no lookup for about 7 s,
and the lab's request for its status waited as long. The second is less clear: its status took up to 8.6 s, and it was evicted 2.5 s after its last recorded change.
In seed 3308, at 30 to a core, both denials were of one agent as 1,260 others restarted and 165 cores were full. It recorded nothing from 411.8 to 414.9 s, and 31 neighbors evicted it from 414.5 s.
P8 rests on a gateway being heard within 1.5 s. Each of 60 busy processes gets about 7 ms of CPU a second, so a few tens of milliseconds of other work would explain it. That is a guess, and was not traced.

## 15,000 never settled

The lab starts all gateways at once and plants their neighbors. With 60 to a core, 15,000 were not done with that in the 55 s allowed, and the load began on full cores. They sent 3,700 bytes a second each,
six times a calm fleet's, and never caught up. Twenty-four machines were ready too late and left the run. Requests left the lab up to 50 s late. A longer warm-up was not tried.

The report lists 100 of the 158 denials. Ninety-six are "by a gateway that had not joined", from six origins, and we traced three of those to the lab: the join came just before the record began, and reached
the lab just after, so it was sorted ahead of the state that lacked it. 2b88bb7 mends that. The other four were of three living agents, each of which some 20 or more neighbors had evicted.

## Not done

No run on 1,000 machines was tried, for want of time. None of the 250 was refused, and 203 started in under three minutes. Between 30 and 60 to a core, nothing was tried on 250.
The simulated cut of seed 3308 took 16.3 s to repair, where two earlier builds and seeds took about 5. That was not traced,
and nor was the real front of seed 3309, which took as long with only two cores full.
