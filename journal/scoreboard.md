# The scoreboard

## The problem

Each fix of release 0.5.0 passed the test of its own bug, and together they made the product refuse. In a moving storm in which some living gateways
fade, 16,759 of 113,198 requests gave up (seed 4401), where 0.4.0 gave up 136. No test played such a storm, and none compared two builds.

## What was chosen

`make scoreboard` plays eleven storms, five searches and the saved cases on two `fernlab` programs. [The lab's page](../docs/lab.md#the-scoreboard) says how to use it.

| Option | Why not, or why |
|---|---|
| Each build runs its own `sweep` and `chaos` | A change to a generator or the checker would pass for a change to the gateways, and 0.5.0 lacks the new storms. Not built |
| The newer build writes folders and scripts, and both play them | Chosen. It works with any release, and the newer checker judges both storms' records. A script is still judged by the build that plays it, since chaos keeps no record |
| Both cores in one program | It needs an adapter for each base. It was built for the last release only, as `make mixed`, where it also gives fleets in mid-rollout |

Results are kept under a hash of the program and its input. A change to the checker does not invalidate them, so delete `out/scores` after one.

## What it costs

On 0.5.0 at 1,000 gateways, one seed of the storms takes 1,120 CPU-seconds, of which `fades`, `sites` and `cuts` take 690: refusing is dear.
At 300 gateways and 30 runs the whole board took 290 CPU-seconds a build, and showed the same faults: those three gave up 1,827, 2,119 and 3,223.
So single changes are scored at 300, and merged batches at 1,000.

## Checks of the tool

- Before any change to the core, this build and 0.5.0 agreed in every cell.
- The mixed simulator gave the same figures for `mixed-storm` with none, half or all of the gateways on 0.5.0's core, while the two cores were still alike.
- The generator's `fades`, `sites` and `cuts` follow a Python script, with Go's random numbers. So a seed does not give that script's run.

The first mixed build failed 7 garbage runs in 40, because the old scrambler knows the core's types by their import path.

## The first merged batch

These are means over seeds 369180 to 369184, for 0.5.0 and then `dba3f075`.

| Storm | Requests that gave up | Violations | Storm p99, s | Dead ids p99, s |
|---|---|---|---|---|
| `fades` | 14,477; **255** | 5,691; 0 | 10; 9.4 | 10; 9.5 |
| `sites` | 16,528; **290** | 8,387; 0 | 10; 9.6 | 10; 9.5 |
| `cuts` | 15,084; **112** | 5,853; 0 | 10; 8.0 | 10; 8.4 |
| `storm-weather` | 2,540; **2,335** | 2.6; **2.4** | 10; 10 | 10; 10 |
| `mixed-storm` | 351; **1,409** | 1.2; **122** | 10; 10 | 10; 10 |
| `storm-random` | 1,407; **1,729** | 2.6; **14.6** | 8.9; 7.6 | 7.9; 7.2 |
| `reclosers` | 259; 0 | 9.2; 0 | 7.5; 3.8 | 7.6; 3.8 |
| `black-start` | 0; 0 | 0; 0 | 7.6; 5.0 | 2.7; 2.3 |
| `partition` | 0; 0 | 0; 0 | 5.1; 3.8 | 5.8; 4.3 |
| `storm-scattered` | 0; 0 | 0; 0 | 4.3; 3.6 | 5.4; 3.8 |
| `storm` | 0; 0 | 0; 0 | 3.6; 3.5 | 5.3; 3.9 |

| Search | Runs | Runs that denied the living | Runs with a refusal |
|---|---|---|---|
| `walls` | 600 | 10; **1** | 0; 0 |
| `lifelines` | 240 | 0; 0 | 0; 0 |
| `bridges` | 180 | 0; 0 | 25; **23** |
| `merges` | 300 | 5; **6** | 7; **4** |
| Wide | 300 | 1; **1** | 6; **6** |
| Saved cases | 640 | 60; **32** | 21; **8** |

By seed, `fades` gave up 225, 276, 46, 523 and 204; `sites` 99, 52, 564, 433 and 302; `cuts` 12, 101, 172, 15 and 261.
Excused denials rose in `sites` from 119 to 311, and in `cuts` from 16 to 32. Marked answers rose there from 209 to 1,068, and from 833 to 3,586, as requests that gave up are now answered.

**`mixed-storm` got four times worse, and the small board did not show it.** At 300 gateways each change moved it between 36 and 90 give-ups, against 84, which we took for luck.
The batch was first played at 1,000 when no time was left to mend it. Seed 369182, one run of each build:

| Build | Gave up | Violations |
|---|---|---|
| 0.5.0 | 608 | not kept |
| `5d14636b`: the new count, the lobby, merges and addresses | 672 | 2 |
| `525fb8ad`: vetoes by name | 1,004 | 80 |
| `48f6046a`: the new roster | 1,003 | 54 |
| `180a6a91`: vetoes on holes, a shorter wait for lossy gateways (since turned off), and what was merged with them | 1,903 | 114 |
| `854906c0` | 1,868 | 217 |
| `2796491f`: a bridge that has just narrowed | 2,031 | 321 |
| `dba3f075` | 1,914 | not kept |

The vetoes were the cause: [storms passed for walls](false-walls.md). A change to them needs `mixed-storm` at 1,000.

## The second batch

[Benchmarks](../docs/benchmarks.md#the-scoreboard) has `d089c67b` on seeds 691152 to 691156. By seed, `fades` gave up 2, 57, 3, 1 and 53; `sites` 10, 4, 33, 6 and 63; `cuts` 0, 12, 0, 5 and 2;
`storm-weather` 198, 83, 172, 111 and 124; `mixed-storm` 218, 236, 140, 39 and 363; `storm-random` 4,534, 98,471, 0, 680 and 1,073.
On the same seeds, the first batch (`4fbabda5`) gave up a mean of 286 in `fades`, 200 in `sites`, 93 in `cuts`, 2,165 in `storm-weather` and 1,438 in `mixed-storm`.

**The short searches miss denials that come once in 50 replays.** A saving in views passed the board and 660 search runs, and denied a joiner in 8 of 344 replays of one saved case. A seeded test found that by chance.
Each broad change also turned about five seeded tests red, and most of those had a real cause that shows on a few seeds in a hundred. So a green suite says little about such rates: replay a case hundreds of times.
