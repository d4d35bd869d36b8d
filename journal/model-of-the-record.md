# The record's model, on release 0.6.0

`TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap` in runtime/store plays decisions, returns, cuts, crashes, restores, trims, reloads, changes of the picture, upgrades from 0.5.0 and rollbacks.

Its three files were copied into 81d6e32f. That lacks `SetDate`, `TakeSetAside` and `RetiredAt`, whose uses were deleted, and its `NewReport` takes a time.

| Build and steps | Seeds that fail | Wrong decisions | Outages in no gap | Invented or doubled | False ends |
|---|---|---|---|---|---|
| 0.6.0, all | 15 of 15 | 10 | 4 | 12 | 77 |
| 0.6.0, no upgrades | 39 of 40 | 6 | 21 | 31 | 179 |
| 0.6.0, no cuts | 40 of 40 | 2 | 37 | 166 | 194 |
| 8f56dab6, all | 0 of 303 | 0 | 0 | 0 | 0 |

Those failures were counted by kind, and not traced to single bugs.

The model also plays moves, false marks, long profiles, disks that cannot be written, and a watch that ends. Two seeded twins have what needs real watches, or gateways of 0.5.0.
On 0.6.0 the second twin reads `CaughtUp` for `Compared`, since that release's agent went by it alone.

| Row | Test | Seeds that fail on 0.6.0 |
|---|---|---|
| 107 | `TestARestoredCopyVouchesOnlyOnceAGatewayWithARegisterHasAnswered` in protocol/register | 200 of 200 |
| 109, `--retired` | The model, as `unwatched` | 7 of 15 |
| 109, `--retire` and the list | `TestWhatAnEndedWatchHasSeenDecidesNothing` in runtime/node | 3 of 3 |
| 110 | The model, as `alarm` | 14 of 15 |
| 114 | The model, as `move` | 15 of 15 |
| 116 | The model, as `withheld` | 15 of 15 |
| 117 | The model, as `size` | 3 of 15 |
