# A process with more work than time had its gateways denied

Status: fixed. Refusals beside such a machine are [still open](k24-mass-rejoin-at-full-size.md), and so is [a first stall that outlasts a verdict](k06-agents-on-full-cores-denied.md).

## Found by
The model that played `storm` and `rejoin` [at 60,000](../full-size.md#the-final-code).

## How it showed
77 denials, all of one machine whose host withheld up to 70% of its CPU. It now shows on one machine too: play `calm` with `--per-process`, and let one of the processes run for a millisecond in every 100 to 160.

## It is no regression
The build before had been lucky in its hosts. These are denied requests.

| | 5aeb6939, the build before | ecda2c3d | 0.6.1 before this fix |
|---|---|---|---|
| Real, 1,000 gateways, 50 to a process; seeds 1 and 2 | 0; 192 | 209; 0 | 353; 690 |
| Simulated, 40 of 600 in the slow process; four speeds | 243; 322; 290; 404 | 198; 331; 331; 425 | 259; 325; 367; 411 |

A real run either tips over or does not. Those that did also filled the rig's two cores, so their counts are rough.

## Cause
In the simulator, a core of speed 0.10 kept nobody waiting for over 0.3 s, and one of 0.09 for 18 s. Once one gateway is missed, all its neighbors try it, and the process receives ten times its usual traffic.
Each turn then read all that had piled up, so one pass of the loop grew without bound. The gateways late in the line got no turn in which to say that they lagged.
Those that did say so gained only 3 s from any neighbor that knew no second gateway there.

## Fix
Once a pass has lasted half a second, its remaining turns read 32 datagrams at most. A gateway whose turns are cut short, and whose lag recurs, tells all its neighbors so every 4 s.
That counts as the word of several, for which P9 allows 20 s.

| Denied; living evicted | Before | Brief turns alone | And that word |
|---|---|---|---|
| Real, 600 gateways, 40 to a process, seed 1 | 226; 745 | | 0; 5 |
| Seed 2 | 144; 554 | | 0; 11 |
| Simulated, speed 0.09 | 122; 664 | 2; 82 | 0; 1 |
| 0.08 | 157; 655 | 1; 98 | 0; 3 |
| 0.06 | 231; 713 | 5; 65 | 0; 8 |
| 0.05 | 259; 730 | | 4; 48 |

At 0.05 even the first pass of brief turns takes 3.9 s. The simulated turn used to read up to 512 datagrams, and the real one 256. Nothing was played at 60,000.

## Cost
Requests about such a process are refused where they were denied: 607 and 658 gave up in the real runs, against 501 and 618. A gateway that dies there is refused for up to 20 s more. Sync has one more flag, which older releases ignore.

It may also cost where a whole fleet fills its core. In six real runs of `storm` with 1,500 gateways on one, 64, 70, 89, 90, 376 and 964 requests gave up. With the rule off, 62, 73, 79, 88, 112 and 183 did.
Those runs evicted 47 and 28 of the living in all, and denied nobody.

## Tried in vain
The word alone, taken from a neighbor's lag, left 74 to 171 denials at those first three speeds. Turns of 16 datagrams had the slow gateways give up more of their own neighbors.

## Test
`TestAProcessWithMoreWorkThanTimeHasNoGatewayDenied`, `TestADeathIsDeniedInTimeOnceItsProcessHasCaughtUp` and `TestALongPassHasTheRestOfItsTurnsCutShort`.
