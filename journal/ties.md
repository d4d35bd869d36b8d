# What ties cost

[Ties](bugs/r129-tied-district-is-denied.md), [the wait for a slow bridge](bugs/n-slow-bridge-is-heard-too-late.md) and [the true age of vetoes](bugs/r148-fade-before-a-cut-feigns-a-bridge.md) were measured together, in the simulator.

## Storms

These are means of seeds 1 and 2 at 1,000 gateways, as 0.6.0 > bd5498c8. No run had a false denial.

| Storm | Gave up | Violations | Storm p99, s | Dead p99, s |
|---|---|---|---|---|
| `storm` | 0 | 0 | 2.4 | 2.8 |
| `cuts` | 1 > 0 | 0 | 3.8 > 3.5 | 5.7 > 5.5 |
| `sites` | 15 > 8 | 0 | 5.5 > 3.8 | 5.3 > 2.7 |
| `fades` | 12 > **42** | 0 | 5.9 > 6.7 | 7.9 > 7.5 |
| `storm-weather` | 108 > 110 | 0 | 9.4 | 10.0 > 9.4 |
| `mixed-storm` | 66 > 53 | 1 > 0 | 8.7 > 8.6 | 8.8 > **10.0** |

In `fades`, nearly all are ranges of damaged feeders, and no tie stood. Narrowing either wait gave 43 and 6, and 43 and 19, against 33 and 29 as it is. So the cause was not found.
