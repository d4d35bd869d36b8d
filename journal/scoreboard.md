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

[Benchmarks](../docs/benchmarks.md#the-scoreboard) has `dba3f075` beside 0.5.0 on five fresh seeds. By seed, `fades` gave up 225, 276, 46, 523 and 204; `sites` 99, 52, 564, 433 and 302; `cuts` 12, 101, 172, 15 and 261.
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
