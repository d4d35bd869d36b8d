# Figures that stood in the manual before 0.7.0

They are of release 0.6.0, unless they name another build. [The results of 0.7.0](results-0.7.md) replace them, except for the section on feeders and the cost of certificates, which were not measured again.

## Certificates

Three pairs of the first storm of `make bench`, at `17fde8f9`, set a key beside certificates. Storm p99 was 2.48 s (2.40-2.74) against 2.61 (2.59-2.74), and CPU time 449 s (446-499) against 699 (627-721).

## The scoreboard

`make scoreboard SCORE="--seed 724569 --seeds 5 --runs 60"` [simulates](../docs/lab.md#the-scoreboard) 1,000 gateways, with attempts of 3 s. These are means for `ecda2c3d`, over five seeds that nothing was tuned to. No storm had a false denial.
The figures for 0.5.0 are from five other seeds, beginning with 691152.
The storms' machines have [the package's kernel settings](../docs/network.md#kernel-settings). Without them, on an earlier build, one seed's `storm` had a p99 of 3.7 s, and its `mixed-storm` gave up twice as many requests.

| Storm | Gave up on 0.5.0 | Gave up (worst seed) | Violations | Storm p99, s | Dead ids p99, s |
|---|---|---|---|---|---|
| `fades` | 13,917 | 26 (98) | 0 | 4.9 | 5.5 |
| `sites` | 13,631 | 13 (16) | 0 | 4.3 | 2.7 |
| `cuts` | 14,542 | 4 (8) | 0 | 5.0 | 5.8 |
| `storm-weather` | 2,527 | **96** (122) | 0 | 8.7 | 9.7 |
| `mixed-storm` | 412 | **33** (60) | **0.6** | 7.8 | 9.5 |
| `storm-random` | 25,732 | **24,923** (98,764) | **604** | 9.4 | 9.1 |
| `reclosers` | 281 | 0 | 0 | 2.7 | 2.9 |
| `black-start` | 0 | 0 | 0 | 3.9 | 2.1 |
| `partition` | 0 | 0 | 0 | 3.6 | 4.4 |
| `storm-scattered` | 0 | 0 | 0 | 2.6 | 2.8 |
| `storm` | 0 | 0 | 0 | 2.4 | 2.8 |

On 0.6.1, over two seeds, `fades`, `sites` and `cuts` give up 35, 44 and 14 requests, and `sites` is repaired in 10.8 s. [The journal](ties.md) has the cause, and the other storms.

`storm-random` varies widely by seed. [The journal](crowds-in-weather.md) traces one such collapse. Join p99 in `mixed-storm` is 13.7 s, against a target of 15.

| Search | Runs | Runs that denied the living | Runs with a refusal | Runs that missed their repair |
|---|---|---|---|---|
| `walls` | 600 | 0 | 0 | **1** |
| `lifelines` | 240 | 0 | 0 | 0 |
| `bridges` | 180 | 0 | **13** | 0 |
| `merges` | 300 | **2** | 0 | 0 |
| Wide | 300 | **1** | **5** | **3** |
| Saved cases, with those of the known limits | 850 | **41** | **10** | 0 |

That release's checker did not count denials across a block of gateways that are no neighbors of its bridge.

## Repair against fleet size

`fernlab scaling start-line --gateways 1000,4000,16000,60000 --seed 1` simulates a cold start in which the gateways form one line in random order. These are single runs at `49f23295`.

| Gateways | Seconds to exact SKIP+ | P2's bound | kB sent by each |
|---|---|---|---|
| 1,000 | 6.9 | 90 | 82 |
| 4,000 | 8.2 | 130 | 111 |
| 16,000 | 14.4 | 177 | 177 |
| 60,000 | 27.3 | 228 | 308 |

Repair takes at most an eighth of the bound, but above 4,000 it **grows faster than log² n**. The other starts have not been run at 60,000.

In single simulated runs at 60,000, `rejoin` took 4,180 CPU-seconds at `ee46ad7f` (target 6,000). `black-start` kept every promise at `5aeb6939` with seed 54101, but **3,923** requests gave up.

![Repair time and traffic against fleet size](scaling-0.6.svg)

## Feeders

These are simulated, by `fernlab sweep SCENARIO --gateways N --seed 7311 --attempt 3s --out DIR`. The second figure for `mixed-storm` is of seed 7312. Each of those two runs had three refusals that break P9.

| | Target | Figure |
|---|---|---|
| A calm feeder among 4,000, median | 360 ms | 317 ms |
| A stream has named all of a damaged feeder's survivors, p99: `storm-scattered` at 4,000 | 1.3 s | 0.98 s |
| The same in `mixed-storm` at 1,000 | 6 s | 4.2; 4.8 s |

`go test ./internal/lab/run/sim -run xxx -bench Feeders -benchtime 4x -feeders-seed 301` blocks 20 of 300 gateways from the rest, under the load of the check from outside. These requests took over 10 s, summed over the four seeds. The benchmark also plays a storm with churn, and mixed links.

| The only way across | Ranges, of 2,560 | On 0.6.1 | Lookups, of 5,130 | On 0.6.1 |
|---|---|---|---|---|
| One pair of neighbors | 117 | 923 | 107 | 1,410 |
| One gateway that reaches both sides | 828 | 1,066 | 897 | 1,171 |

With seed 7302 and 1,000 gateways, storm p99 is 0.89 s in `hot-id`, 1.15 s in `hot-feeder` and 2.45 s in `popular-on-narrow`. Release 0.5.0 has 0.88, 1.20 and 4.45 s.

## A control center

`fernlab center` [loads one agent](../docs/lab.md#loading-a-control-center), and checks each answer.
With `--gateways 600 --cores 1 --loads http`, `153b6e66` answered 22,600, 22,200 and **21,400** lookups a second, against a target of 22,000. In turn with it, 0.6.1 answered 21,400, 20,100 and 19,500. That was on a quiet virtual machine with 32 cores.

The other loads are three runs among 600 to 1,000 real gateways on loopback. The AMD EPYC VM's other cores were all busy.

| Flags | Thousands answered a second |
|---|---|
| `--loads pipelined`, on one core | 25.7, 25.0, 31.0 |
| `--loads tls` | 11.3, 10.9, 11.9 |
| `--loads batch` | 22.7, 32.9, 37.0 |
| `--loads dns` | 14.5, 14.1, 16.8 |
| `--loads even --rates 66000 --connections 200`, two runs | 27.5, 28.4, and the rest refused |
| `--cores 2 --certificates --loads even`, of 20 | 20.0, 20.0, 20.0 |
| `--cores 2 --certificates --loads restart`, of 20 in the first 3 s | 18.3, 19.8, 18.8 |
| `--cores 2 --loads field`, of 20 | 20.0, 18.6, 19.6 |
| `--cores 2 --loads storm`, of 20, two runs | **10.3, 12.0** |

`go test ./internal/lab/measure/cost -run xxx -bench 'Simulated/./(cold|center|ahead)' -benchtime 1x -timeout 20m -gateways 60000 -fleet-seed 7412` puts a center on fiber among simulated gateways on field links. It needs 11 GiB. The simulator charges nothing for the processor.

| Among 60,000 | |
|---|---|
| A first lookup: median; p99 | 102; 380 ms |
| At 20,000 requests a second in the shares of field load: a lookup | 57; 177 ms |
| A feeder under that load | 213; 933 ms |
| Listing all, with several pages at once; one after another | 2.1; 6.3 s |
| A watch of all, until `synced` | 5.0 s |

A field gateway lists 16,000 in 13.6 s. `go test ./internal/protocol/proof -run xxx -bench Start -benchtime 1x` shows that a center takes 9.1 s of CPU to check 60,000 certificates, and 0.13 s to recall them after a restart.

## Ways in

`fernlab waits --gateways 300 --seed 49417 --samples 100` asks otherwise idle processes on field links. These are medians in seconds, and single requests for all 300 and for the large batch. The largest agent had 20.4 MiB resident.

| | Go | HTTP | DNS | Command |
|---|---|---|---|---|
| Lookup | 0.10 | 0.10 | 0.10 | 0.15 |
| A feeder | 0.21 | 0.21 | 0.22 | 0.24 |
| Wide ranges, 16 at a time | 1.09 | 0.91 | 1.36 | 0.91 |
| All 300 | 0.94 | 0.91 | 0.75 | 0.84 |
| Batch of 100; of 5,000, most of them absent | 1.1; 18 | 1.0; 18 | | 1.1; 18 |
| Watch of a feeder; of all, until `synced` | 0.65; 2.7 | 0.37; 2.8 | | 0.39; 2.8 |
| A crash until `not_found` (target 2.5) | **2.53** | **2.55** | **2.55** | **2.53** |

A simulated batch of all 60,000 takes 135 s, or 46 s with a budget of 128 on 4 Mbit/s.

## Beside the alternatives

Each column is one run on bare loopback, on eight cores of a 32-core AMD EPYC VM, so waits are mostly CPU time. [compare/](../compare/README.md) has the method and caveats.
fernmoor's column has the median of three runs at `5aeb6939`. Its cells marked † were not kept from those runs, and are of `6943fc5`.

| | fernmoor | etcd, 2 s lease | etcd, 10 s | memberlist LAN | memberlist WAN | discv5 | libp2p |
|---|---|---|---|---|---|---|---|
| Nodes | 1,000 | 1,000 | 1,000 | 500 | 1,000 | 1,000 | 500 |
| Calm lookup p50, ms | 0.32 † | 1.4 | 1.4 | 0.007 | 0.008 | 16 | 3.8 |
| Lookups per CPU-second | 9,570 † | 2,050 | 1,840 | 1,860,000 | 597,000 | 38 | 35 |
| Idle bytes/s a node | 79 † | 849 | 254 | 140 | 113 | 183 | 3,530 |
| 30% killed: p99 for the living, ms | **20** | 2.9 | 3.3 | 0.22 | 0.43 | 2,470 | 11,000 |
| Until "not found": p50, worst, s | 2.2, **4.2** | 1.7, 2.2 | 9.0, 10 | 13, 22 | 100, 140 | Over 180 | 56, 140 |
| Dead returned as live, in 45 s | 0% | 4% | 19% | 32% | 100% | 100% | 26% |
| A third cut off: own side found | 100% † | 81% | 79% | 100% | 100% | 100% | 99% |

After that kill, this is how long 100 clients took to have exactly a feeder's survivors.

| | fernmoor's stream | etcd, 10 s lease | memberlist WAN |
|---|---|---|---|
| p50, worst, s | 0.16, 1.3 | 9.0, 10.5 | 125, 175 |
| Clients that were given a dead node first | 0 | 100 | 100 |

Among 300 nodes, etcd with a 2 s lease took 2.3 s at the median, and memberlist LAN 16 s.

memberlist is far faster, since every node holds the whole list: use it if your fleet is small and answers may be stale. On its shortest lease, etcd notices a death sooner than fernmoor does, but needs servers that every node can reach.
