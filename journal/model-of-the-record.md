# The record's model, on release 0.6.0

`TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` in runtime/store plays decisions, returns, cuts, crashes, restores, trims, reloads, changes of the picture, upgrades from 0.5.0 and rollbacks.

Its three files were copied into 81d6e32f. That lacks `SetDate`, `TakeSetAside` and `RetiredAt`, whose uses were deleted, and its `NewReport` takes a time.

| Build and steps | Seeds that fail | Wrong decisions | Outages in no gap | Invented or doubled | False ends |
|---|---|---|---|---|---|
| 0.6.0, all | 15 of 15 | 10 | 4 | 12 | 77 |
| 0.6.0, no upgrades | 39 of 40 | 6 | 21 | 31 | 179 |
| 0.6.0, no cuts | 40 of 40 | 2 | 37 | 166 | 194 |
| 8f56dab6, all | 0 of 303 | 0 | 0 | 0 | 0 |

The failures were counted by kind, and not traced to single bugs. The model plays its watches, and judges only a settled fleet. So it cannot find a list that is complete too soon, a watch that has ended, a false mark, a move, a read-only disk or the size of a file. Those have tests of their own.
