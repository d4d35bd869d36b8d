# A small fleet with many watches fails the search's limit on idle traffic

Status: open. The overlay is repaired, and no answer is wrong. One cause is mended. The larger one is the watches' own traffic.

**Found by** the fault search: garbage seeds 1269, 1761, 1901, 1929 and 36918200004 end in "broken repair".

**How it shows.** Each fleet is exact and answers. It fails only the last demand, that a gateway then sends at most 400 bytes a second. They send 401 to 620. In 8 replays each, 0.5.0 fails the first four seeds 1, 1, 1 and 7 times.

**Cause.** We counted the datagrams of that minute by the function that sent them. Seed 1929 has 11 gateways on IPv6, several with heavy jitter:

| Datagrams | For |
|---|---|
| 1,270 | Probes and echoes. Watched gateways stagger theirs, and jitter adds retries |
| 950 | The questions of its watches, and their answers |
| 320 | Knocks on addresses that were lost, direct and relayed |

The count is the same 15 minutes later. In 36918200004, 59 watches among 39 gateways make over half of all datagrams. The limit was set as twice the target of a fleet with no watch and nobody to mourn.

**Mended.** The old address of a gateway that is now a neighbor elsewhere was knocked on as often as any. It now gets one knock in 80 s. Without its watches, seed 1929 then fails 0 replays of 12, against 3.
With them the four seeds fail 17 of 48, against 19.

**Counted again,** in bytes a second for a gateway, with IPv6's headers. The failures are of 9 replays.

| Seed | Watches for a gateway | Probes and echoes | The rest | Failures |
|---|---|---|---|---|
| 1901 | 1.6 | 175 | 261 | 3 |
| 1929 | 1.6 | 332 | 237 | 8 |
| 36918200004 | 1.5 | 204 | 310 | 9 |

We had blamed roll calls. But they come every 16 s, and each watched range is also sampled every 2 s, since a range that dies whole with its flanks sends no news.
By calculation that is up to 144 bytes a second for each range, and so most of the rest.

**Not done.** The limit is unchanged. None of these was built, since by calculation each leaves 1929 over it:

| Option | Saves of the samples | Price |
|---|---|---|
| A sample every 4 s | Half | A watch sees a dead district a second later, on average |
| A short answer when nothing has changed | A third | Another form of two messages |
| No sample where the watcher is itself a member or flank | A sixth | It helps only in tiny fleets |
