# Three ordinary mishaps as scenarios

## The problem
A bad rollout, a failing backhaul and a firewall change each had requests give up, and no scenario covered them. They are now `bad-rollout`, `backhaul` and `firewall`. Their figures are model-labelled.

## What they showed
These are simulated runs of 300 gateways, with attempts of 3 s, on seeds 11 and 12. Each has 14,000 to 22,000 timed requests.

| Scenario | Build | Gave up | Refusals that break P9 | Storm p99, s |
|---|---|---|---|---|
| `bad-rollout` | 0.6.1 | 0; 0 | 0; 0 | 4.4; 5.4 |
| | e2ed3f81 | 0; 0 | 0; 0 | 2.7; 2.6 |
| `backhaul` | 0.6.1 | 5; 44 | 0; 2 | 6.8; 10 |
| | e2ed3f81 | 4; 18 | 0; 0 | 7.5; 10 |
| `firewall` | 0.6.1 | 39; 84 | 1; 0 | 10; 10 |
| | e2ed3f81 | **147; 178** | 4; 1 | 10; 10 |

No run had a wrong answer or a denial.

## The new ferry lost behind a firewall
Bisecting on seed 11 gave 41 before [the ferry's change](crossing.md), and 145 after it. A way now only passes a question to a scout on its own side. Behind a firewall the ways are the centers, and no scout reaches the members.

| Option | Gave up | Refusals that break P9 |
|---|---|---|
| A center does the whole search for a feeder, as in 0.6.1 | 35; 55 | 1; 1 |
| A center always scouts for itself | 39; 69 | 0; 3 |
| **It does so only when no other way is left to ask** | 38; 63 | 1; 0 |

Two seeds cannot tell these apart. We took the last, since a center that is one end of a pair must still ask the other end, and it needs no second kind of search. The other two were each a three-line test of `Center` in `Searches.adopt`: see [the first](patches/center-searches-whole.patch) and [the second](patches/center-always-scouts.patch).

## What is left
[A later page](holding-back.md) has the cause of the first two, and [another](mishaps-traced.md) the latest figures.

- `firewall` still has 0.2 to 0.4% of its requests give up, nearly all of them ranges, and can break P9.
- There, the p99 of absent ids was 0.7 s on 0.6.1 with seed 11, and is 3.9 s now. That is not traced.
- A hub with the default budget does not scout for itself.
- Nothing was run at 1,000, or on fresh seeds after the fix.
