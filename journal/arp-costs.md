# What allowing for ARP costs

These are the costs of the longer waits [after a loss of carrier](bugs/n-carrier-loss-outlasts-a-verdict.md) and [under loss](bugs/n-loss-hits-arp-too.md).
They come from the simulator: `fernlab sweep --gateways 500 --seed 1 --seeds 2`, on fc63052 and with the fixes.
Times are the worse seed's, in seconds, before and after. Requests given up after 10 s are summed. Neither core denied a living gateway.

| Scenario | Storm p99 | Damaged p99 | Join p99 | Repair | Given up |
|---|---|---|---|---|---|
| `one-crash` | 2.58, 3.42 | 2.85, 3.51 | No joins | 2.50, 3.52 | 0, 0 |
| `storm` (field links) | 2.42, 3.39 | 3.13, 4.16 | 5.09, 4.95 | 3.64, 6.46 | 0, 0 |
| `mixed-links` | 8.11, 9.75 | 9.42, 10.00 | 8.24, 7.77 | 11.67, 15.66 | 0, 18 |
| `storm-weather` | 10.00, 10.00 | 10.00, 10.00 | 4.16, 4.09 | 2.13, 3.04 | 102, 1,730 |

In `storm-weather` gateways die while their links are lossy. Their silence looks like a failed resolution, and is waited out as one.
