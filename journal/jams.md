# Jams: traffic that feeds on itself

## The problem

Sixty real agents carried 450 requests a second on a third of their budget. After twelve were killed, the rest sent at their full budget for 70 s, and 3,525 of 31,859 requests gave up, 1,014 of them about healthy feeders.
The same load, begun 30 s after the storm, had no refusal.

We wrote `fernlab jams` first. On 0.5.0's core, **24 of its first 24 seeds jammed for good**, at 50 to 80% of the load that the calm fleet carried, whatever the fault was. 61% of all requests gave up.
So our guess was wrong that holes were the cause. Seed 23 has no hole: 9 s at 1.1 times its capacity were enough, and 40 s later it still answered a quarter of what it could.

## The loops

The accounts of that run (`--write`, then `fernlab run --sim --roofline`) showed four.

1. **A late answer passed for a death.** A query that missed its timer had its hop probed, and was sent again in doubt, which had every keeper probe its subject. Probes and echoes were 146 datagrams a second for each gateway, against 9 when calm. They go first, so answers came later still.
2. **Timers knew nothing of queues.** They follow the round trip of probes, which skip the lanes. A lane holds 500 ms, and a call was repeated after 150 ms.
3. **Copies and receipts** depended only on the sender's own lane.
4. **Work was refused too late.** A request was turned away only when its own gateway's lane was full. All that were let in shared the room, and ran out of time together, half done.

All four have one cause: a gateway could not see that others were short of budget.

## What we built

A report says whether its sender is busy. That is a spare bit, which 0.5.0 ignores. `pacer.Strain` is the share of such reports in about the last half second, and it is the one reading that all four rules use.
We did not use the delay of answers, since a satellite's feeder would then slow every retry of a calm fleet.

These are eight cases at one and a half times their drawn load, which is 75 to 120% of what 0.5.0 carried. Each row leaves one part out. All have 455,000 requests.

| | Gave up | Slowest recovery |
|---|---|---|
| All parts | 17 | 6 s |
| Without longer timers | 67 | 34 s |
| Without sparing the probes | 335 | 7 s |
| With copies under strain | 36 | 6 s |
| Without the lobby | 9 | 6 s |
| With a lobby that is first come, first served | 13 | 6 s |

**Relays say it too.** Where 18 gateways reach only two hubs, those are the only ones that are busy, and they send few reports. With the bit on reports alone, real agents still refused 289 of 603 requests after two minutes. With it on relayed datagrams they refused none.

## Tried and dropped

- **Counting a gateway's own busy reports as strain.** A collector then held back its own clients, and 542 requests gave up where 2 do now. Its rounds can wait at no cost, since each serves all who came.
- **Giving back the lobby's charge** when a range is handed to a collector: 2 gave up, against 3 without.
- **Only shunning a silent stranger under strain,** without telling its neighbors: no change among hubs.
