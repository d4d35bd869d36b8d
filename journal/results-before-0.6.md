# Figures of earlier releases

These stood in the manual until 0.6.0. Most were not measured again.

## The targets

`fernlab sweep SCENARIO --gateways 60000 --seed 27101 --wide`, simulated at `22f9c32`. Rows marked † were last run on 0.3.0, with seed 9101. Times are in seconds. [The journal](results-0.4.md) has the causes.

| Scenario | Target | Storm p99, damaged p99 | Live p99 | Given up |
|---|---|---|---|---|
| `storm` (median of 3 seeds) | 2.5, 3.5 | 2.5, **4.4** | **0.53** | 0 |
| `storm-scattered` | 2.5, 3.5 | **2.7, 4.5** | 0.81 | 0 |
| `storm-front` † | 2.5, 3.5 | 2.0, **4.4** | 0.44 | 0 |
| `reclosers` † | 2.5, 3.5 | 2.1, **3.9** | **0.53** | 0 |
| Those four, with last gasps † | 0.8, 1.2 | **1.1, 2.8** | **0.63** | 0 |
| `partition` | 5 | 3.5, 5.6 | **0.60** | 0 |
| `partition-interleaved` † | 5 | 3.9, 7.1 | **1.5** | **2** |
| `restart` † | 3 | **4.5**, 1.1 | 0.54 | 0 |
| `weather-scan` † | 5 | **7.9** | **3.6** | **619** |
| `storm-weather` † | 5 | **7.2**, 10 | **2.8** | **1,281** |
| `narrow-scan` † | 8 | 0.56, 10 | 0.47 | **685** |
| `slow-survivors` † | 8 | 2.8, 10 | 0.48 | **755** |
| `links-random` † | 8 | **10** | **10** | **Over 250,000** |

A calm feeder takes **422** ms at the median. Join p99 is **7.6** s in a storm's return. Repair after a storm or cut takes 5 to 7 s.
`black-start` and `shared-channel` have not finished at this size. At `ee46ad7f`, one run of `rejoin` kept every promise, and took 4,180 CPU-seconds and 12 GiB. In one run, `slow-radio` repaired in **44** s, and **33,766** requests gave up.

No run returned a wrong gateway. These are runs of `fernlab chaos` on seeds that no fix was made for:

| `--vary` | Build | Runs | Deny the living | Other failures |
|---|---|---|---|---|
| `walls`: blocks in small fleets | `c8cf47d` | 6,000 | 0 | Not recorded |
| `lifelines`: one way left to a gateway | `c8cf47d` | 1,800 | 0 | Not recorded |
| The default, with every shape, from seed 470000000 | `20c2e68` | 5,000 | **5** | **18** miss the repair or the idle bound, and **113** refuse for 10 s |

All five denials are in merges, and at least four follow a merge by a restart. The samples are small: rarer denials are among the [known issues](../docs/known-issues.md).

## Slower links

Requests given up, in all seeds together. [The journal](link-rate.md) names the builds.

| Scenario | Given up | In 0.3.0 |
|---|---|---|
| `links-random` at 1,000, 10 seeds | 47 | 495 |
| `shared-channel` at 1,000, 8 seeds (not all repair) | 26,532 | 48,371 |

## Watches

With each of 60,000 watching its feeder (`idle-changes --watchers own`, on 0.3.0), p99 is 4.3 s for a crash, 0.23 s for a stop and 0.8 s for a return. With 1,000 simulated gateways of this release (`--seed 1`), upkeep is 208 bytes a second, of which about 100 are spent with no watch.

## CPU

`make floors` prints these, in µs. They are medians of three runs with 200 gateways on bare loopback and an AMD EPYC VM, at `8c2bf49`. [The journal](gateway-cost.md) defines the floors.

| | Floor | Figure | Ratio | 0.3.0 |
|---|---|---|---|---|
| A calm agent, each second | 259 | **467** | 1.8 | 570 |
| In a storm | 966 | **1,997** | 2.1 | 2,088 |
| A busy agent's lookup: HTTP | 11.9 | **67** | 5.6 | 89 |
| In a batch | 5.5 | 31 | 5.6 | 27 |
| DNS | 10.3 | 39 | 3.8 | 47 |

## Beside the alternatives

Each column is one run on bare loopback, so waits are mostly CPU time. [compare/](../compare/README.md) has the method and caveats.

| | fernmoor | etcd, 2 s lease | etcd, 10 s | memberlist LAN | memberlist WAN | discv5 | libp2p |
|---|---|---|---|---|---|---|---|
| Nodes | 1,000 | 1,000 | 1,000 | 500 | 1,000 | 1,000 | 500 |
| Calm lookup p50, ms | 0.32 | 1.5 | 1.5 | 0.008 | 0.008 | 17 | 4.1 |
| Lookups per CPU-second | 9,570 | 1,870 | 1,980 | 1,740,000 | 509,000 | 36 | 21 |
| Idle bytes/s a node | 79 | 849 | 255 | 141 | 43 | 183 | 2,750 |
| 30% killed: p99 for the living, ms | 3.5 | 2.4 | 2.5 | 0.22 | 6.7 | 2,800 | 10,100 |
| Until "not found": p50, worst, s | 2.0, 2.2 | 2.0, 2.1 | 8.3, 10 | 13, 21 | 104, 157 | Over 180 | 48, 140 |
| Dead returned as live, in 45 s | 0% | 4% | 19% | 31% | 100% | 99.8% | 24% |
| A third cut off: own side found | 100% | 80% | 79% | 100% | 100% | 99.8% | 99% |

After 30% of 300 nodes were killed, this is how long 100 clients took to have exactly a feeder's survivors. Each is one run on three shared cores, by `go run . -kill -nodes 300`.

| | fernmoor's stream | etcd, 2 s lease | memberlist LAN |
|---|---|---|---|
| p50, worst, s | 0.33, 1.2 | 2.3, 2.4 | 16, 22 |
| Clients that were given a dead node first | 0 | 100 | 100 |
