# What the independent check's own network did to the agents

[The independent check](bugs/n-independent-check-fails.md) had 148 violations at 1,000 agents on seed 8428212. 58 came after the partition and the garbage, and 3 on mixed links.
We took the 58 for work that fed on itself after a heal. That guess was wrong.

## What the record showed

- Neighbors were exact 4 s after the heal, and 12 s after the garbage. For the rest of the 33 and 28 s, a few gateways were not `stable`, and at the end mostly one, another each time.
- Lookups were back to 143 ms 13 s after the heal. At 26 s the check itself stalled three times, and its router was late for 4 s, while the cores were not full. All 12 refusals and 12 faults of watches in that phase follow this.
- The 8 wrong listings were `suspect` events for running gateways, each taken back within 1.3 s. None was a `down`.

We suspect the host, which had taken 7.5% of that virtual machine's time since it started. The record cannot show it. The check now reports for how long the host took over a fifth of the cores, which excuses nothing.

The simulator played the check's load and watches at 1,000. These are datagrams a second from each gateway:

| | Peak | Back to normal after | The largest parts |
|---|---|---|---|
| Calm | 25 | | Members' words and calls |
| The cut | 175 | 4 s, to about 45 | Probes, views, suspicions |
| The heal | 107 | 2 s | Views 22, words 11, echoes 10 |
| Garbage | 305, which is the budget | 12 s | Helpers' tries 83, relays 47, vetoes 36, watches' news 31 |

Nothing fed on itself, nor did it at 300 with 75 gateways to a simulated core. Helpers' tries are about a fifth of the burst after garbage. We left them, since denials in thinned fleets rest on them.
At 110 real agents to a core, three and a half times the check's density, a cold start took a minute or failed, and garbage was not repaired in 90 s. That is not traced.

## The router took the senders' cores

Each datagram woke a thread of the router, which has a higher priority than the agents. It now reads its sockets once a millisecond, as it already delivered.
With garbage at 220 agents on four cores, on two seeds:

| | Answers over 250 ms late | The latest |
|---|---|---|
| Woken | 9, 20 | 553, 724 ms |
| Polling | 0, 0 | 108, 88 ms |
| Polling, with the lead below | 1, 0 | 252, 80 ms |

At about 60,000 datagrams a second, the check takes 1.2 cores in place of 1.75.

## A refusal needs the processor too

**This was taken out again, and is [a patch](patches/checks-own-network-lead.patch).** With it, three cold starts from garbage (101003598, 102000100 and 102000232) had a request outlast its timeout by 1.5 s. All three pass without it. We guessed at a negative lead, but ruling that out changed nothing.

An origin that lags now gives a request up early: by three times its lag, but at most 400 ms and an eighth of the timeout. It goes by the lag at the end, since that may begin after the request came.
The table above shows no gain, as hardly any agent lagged. With 330 agents on three cores, the two builds side by side on three seeds:

| | Refusals over 250 ms late | All refusals |
|---|---|---|
| Before | 680, 736, 2,029 | 40,418, 40,308, 45,880 |
| With the lead | 46, 38, 137 | 36,548, 36,911, 46,152 |

Both builds broke P2 and P4 there. The violations came to 2,851, 4,173 and 5,937 before, and 2,784, 3,024 and 12,458 after. In the third pair neither finished its cold start in time.

## The router shuffled each sender's datagrams

On mixed links, single narrow gateways jammed for 10 s in a calm fleet, which 14 simulated runs never showed. We logged each agent's estimate of its link every second. Few had it right.
The router spread datagrams over its sockets by flow, so a burst reached its sender's own queue in any order. A full queue then dropped any part of a [train](link-rate.md), and not its tail.
One on 64 kbit/s took its link for 178, missed a receipt, did a collector's work itself, and so went on missing them.

All datagrams of one sender now pass one socket. That phase alone, at 200 agents on two seeds:

| Router | Agents that ended with a right reading of a narrow link | Attempts that got a retry | Violations |
|---|---|---|---|
| By flow, woken | 9, 1 | 1,783, 1,547 | 1, 5 |
| By flow, polling | 1, 2 | 1,423, 1,727 | 6, 0 |
| **By sender, polling** | 33, 40 | 700, 1,234 | 0, 0 |

The check's links were always meant to be first in, first out. But this shows a weakness of the product: a narrow link that does not drop a burst's tail, as one with a queue for each flow might not, is measured too high. Stating `--link-kbit` avoids that.

## Junk passed for the dead

The three violations on mixed links were at narrow gateways that had returned with empty disks. Their ranges had every member's word, and still ran out of time.
The simulator did the same once the feeders had junk among their lost peers, as the phase of garbage leaves it.

- Members named that junk as silent. An origin drops such ids by its roster, but these had none yet: 9,000 ids took over 45 s to reach them. So each range made eight last calls. Members now leave out what their own rosters lack.
- One false proof of a block made every busy narrow gateway that heard of it repeat its last calls for 15 s. That now lasts 5 s.

With the first change alone, on the three seeds of six that showed it, the returned watchers that took 20 s or more to be synced went from 40 to 5. Those runs also had no false proof, which may be chance.
The scoreboard at 300 did not change. Not tried: a quicker pull of the roster on narrow links, where it waits until the link is under half full.

## The whole check afterwards

Each was run once, on seven cores. Simulations at the lowest priority shared those.

| Agents, seed | Violations | The host took over a fifth of the cores for |
|---|---|---|
| 220, 615243. That is the usual density | 0 | 8 s of 545 |
| 300, 903377 | 14,967 | 224 s of 795 |

In the second, 14,621 came in the merge, while the host took over 60% of the cores. All but 14 were marked as made on a loaded machine, and none was a wrong gateway or an unexcused denial.
Its garbage took 72 s, though the host then took little: neighbors were exact after 28 s, and most gateways stayed unsettled for 25 s more. The cores were full, and the simulations had a seventh or more of them. That is not traced.
