# A small fleet with many watches fails the search's limit on idle traffic

Status: open. The overlay is repaired, and no answer is wrong. One cause is mended. The larger one is the watches' own traffic.

**Found by** the fault search: garbage seeds 1269, 1761, 1901, 1929 and 36918200004 end in "broken repair".

**How it shows.** Each fleet is exact and answers. It fails only the last demand, that a gateway then sends at most 400 bytes a second. They send 401 to 620. In 8 replays each, 0.5.0 fails the first four seeds 1, 1, 1 and 7 times.

**Cause.** We counted the datagrams of that minute by the function that sent them. Seed 1929 has 11 gateways on IPv6, several with heavy jitter:

| Datagrams | For |
|---|---|
| 1,270 | Probes and echoes. Watched gateways stagger theirs, and jitter adds retries |
| 950 | The roll calls of its watches |
| 320 | Knocks on addresses that were lost, direct and relayed |

The count is the same 15 minutes later. In 36918200004, 59 watches among 39 gateways make over half of all datagrams. The limit was set as twice the target of a fleet with no watch and nobody to mourn.

**Mended.** The old address of a gateway that is now a neighbor elsewhere was knocked on as often as any. It now gets one knock in 80 s. Without its watches, seed 1929 then fails 0 replays of 12, against 3.
With them the four seeds fail 17 of 48, against 19.

**Not done.** The limit is unchanged. To meet it, roll calls would have to be rarer, which the promise on synced watches forbids, or have brief headers.
