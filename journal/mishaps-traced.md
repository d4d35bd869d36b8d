# Why the mishaps had refusals

Figures are simulated, with attempts of 3 s, and are model-labelled.

## The problem
[The three mishaps](mishaps.md) and `storm-random` broke P9, and nobody knew why. Their floor is no refusal where the links are sound: a verdict takes under 3 s, and a range has three attempts.
A district that is cut off on a slow backhaul has a higher one, since its losses are held for 8.3 s after a first missed try.

[A scratch build](patches/mishaps-traced-rig.patch) plays a scenario, and prints what each attempt lacked when it ran out, and each second what every keeper of a silent id waits for.

    IN=FOLDER END=75 go test ./internal/lab/run/sim -run 'TestZZ$' -v

`Z=12,13 FROM=20 TO=22` adds the messages about those rows of the fleet.

## The causes, and what each fix gains by itself
These are the seeds that were traced. A slow request is one that needed a second attempt.

| Cause | Run | Before | After |
|---|---|---|---|
| [Restarts passed for a block](bugs/s-restarts-pass-for-a-block.md) | `bad-rollout` at 1,000, seed 301, 75 s | 538 slow, 2 holds | 116 slow, no hold |
| [A gateway behind a firewall reached no stranger](bugs/s-firewall-cuts-off-strangers.md) | `firewall` at 300, seeds 302 and 305, 60 s | 22 and 48 slow | 0 and 3, in a draft |
| Its relay was no ferry until it was named | `firewall` at 1,000, seed 301, 30 s | 38 slow, 1 gave up | 31 slow, none gave up |
| Nor was a collector there heard | Its test | 12 of 170 attempts refused | None |
| [Inquests had no room for a feeder](bugs/s-feeder-trips-behind-a-firewall.md) | `firewall` at 300 with two trips, seeds 301 and 302. Requests from 5 s after the last trip | 13 and 37 gave up | None |
| [A blink passed for a jam](bugs/s-blinking-backhaul-passes-for-a-jam.md) | `backhaul` at 1,000, seed 304, 80 s | 226 gave up | 114 |
| [A former address was told of a twin](bugs/s-former-address-is-told-of-a-twin.md) | `storm-random` at 1,000, seed 301 | 719 samples of a disputed gateway | 48, and no fewer gave up |

The bad rollout and the firewall share one mistake. Relays were used where a gateway had only been off, and were not used where a firewall left nothing else.

The searches `bridges`, `ties`, `walls`, `lifelines` and `districts` (420 runs, seed 301) denied nobody, with or without a draft of the first, second and fourth. They had refusals in 46 runs each way. They were not played on the other fixes alone.

## On fresh seeds
These are seeds 8801 to 8805 at 1,000, each played once. "Now" is cabdb0dd, or 9d2b7631 for `storm-random`, so it includes other work. No run had a false denial.

| Scenario | Build | Gave up | Violations |
|---|---|---|---|
| `bad-rollout` | 0.6.1 | 160, 131, 330, 139, 281 | None |
| | Now | 0, 0, 0, 0, 0 | None |
| `firewall` | 0.6.1 | 443, 287, 297, 351, 329 | 45, 6, 4, 8, 19 |
| | Now | 1, 0, 0, 0, 0 | None |
| `backhaul` | 0.6.1 | 507, 157, 92, 116, 28 | 147, 18, 0, 0, 0 |
| | Now | 73, 56, 115, 132, 35 | None |
| `storm-random` | 0.6.1 | 502, 4,028, 1,289, 62,069, 0 | 3, 138, 5, 2, 0 |
| | Now | 456, 4,244, **2,261**, 39,996, 0 | 0, **84, 11, 53**, 0 |

On seed 8802 of `storm-random`, the report counts 37 answers as `denied`, against 24 on 0.6.1. By the checker's code, those are of gateways whose joins were overdue, which breaks no promise. We did not trace them.

## What lost
[One patch](patches/mishaps-traced-losers.patch) has the first three.

| Idea | Result |
|---|---|
| A relay has room for strangers while under a fifth of its datagrams say that it is full | Two hubs with the default budget then stayed full for good, on 2 seeds of 4. It was on main for five minutes. A quiet 2 s or 10 s mends that, and we took 10 |
| Beside a tie, a range takes the ferry before any collector | It mends the unheard collector too. But `BenchmarkFeeders/bridge` had 209 late ranges against 146, on seeds 301 to 304 |
| Keepers ask for an inquest after 0.1 s | 106 gave up against 102 |
| A young run ignores helpers for 2.3 s | 241 slow against 116 |

## What stands in the way
- **`storm-random` misses its target.** On seed 304, a third of the failed attempts waited for a hold, and most of the rest for verdicts beside narrow links. On seed 301, feeders on 66 kbit/s took 20 to 30 s to join, and were jammed meanwhile. The fresh seeds that broke P9 were not traced. Each that we looked at has radios and weather.
- **`backhaul`** gives up 46% of what 0.6.1 does, and more on three seeds. In the trace of seed 302, nearly all were the district's own requests, which wait for their verdicts and the hold of a small side.
- **The dead behind a standing firewall wait about 15 s,** which is 10 s before the inquest and 5 s of tries. The two could overlap. We did not try that, since a lone bridge can take 17 s to be named.
- **Two hubs with the default budget are at their limit.** Vetoes and helpers' calls are most of what they relay, even at rest. The test that loses one had 8 of 252 requests refused.
- **A flapping link** still had 23 of 192 clients miss every moment, if their attempts are in step with it. A keeper would have to go on calling between two attempts, and serve the next with that word. That was not tried.
