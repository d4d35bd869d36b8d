# The recorder

## The problem

At 0.6.1, `runtime/node` decided what is stored and confirmed, among 11 mutexes and 13 timers, and the simulator ran none of it. Its copy of the save timer lacked the saves during a cut, so the test of [r001](bugs/r001-run-that-no-disk-has.md) never met that bug's fix.

## The shape

`runtime/recorder` has no goroutine, lock, clock or file. A driver gives it inputs with `Step`, and gets work from `Ready`.

| Part | Decides |
|---|---|
| `Recorder`: `peers.go`, `sightings.go`, `record.go` | When each file is saved, put off and tried again, and when the outage list is ticked |
| `feed.go`, `testimony.go` | When the roster and the retirements can be trusted, what the list is told, and what it tells the core |
| `Decision` | One request: wait for the retirements, look who is dark, make and save it, have it confirmed |
| `FolderCheck` | Whether a folder that was kept under another key is this fleet's |
| `Confirmation` | [Who must have stored it](confirming.md), for revocations too |

`store.Saver` and `store.Record.Update` do the writes, on any `files.System`. There are two drivers: `node/recording.go`, with one timer, and `lab/run/recorded`, over `memdisk`.

- **It reads the core through a `Host`,** and is not handed copies. Most events only move a deadline, so copying the core's state for each would cost more than the work.
- **A request is a machine of its own,** driven by the client's goroutine. In one machine, each wait for the ledger would have needed a queue of requests in the node.
- **The ledger keeps its mutex and the scribe.** Clients can lock it for long, and the protocol must not wait. So `Ready` returns a `Feed`, which is applied elsewhere.
- **Only fleets made by `recorded` have it in the simulator.** Giving it to all would change what every other test's disk holds.

## The search

`TestNothingConfirmedIsLostAndNoOutageIsHidden` plays 40 steps among 12 gateways, with two centers: decisions, returns, cuts, blackouts, power cuts in mid-write, full disks, restores, lost disks, steps of the clock and trims.
Its model keeps only whether the last thing to happen to a gateway retired it. At each confirmation, it also reads what two disks have synced. A run takes about 2 s of processor. Give `-first-seed` and `-seeds` for more.

| With this fix undone | Runs of 20 that fail |
|---|---|
| Another disk must confirm | 20 |
| A retirement says that only an inventory named its id | 6 |

It excuses two cases, by the true state of the run, and logs them: a gateway that is listed with `order_unknown` after another lost power during the cut in which it was retired, and a run behind a cut that [the limits](../docs/limits.md#a-retired-gateway-that-ran-behind-a-partition) cover.

After its last fix, none of 2,000 fresh runs failed (seeds 20000 to 21999). It excused 5 hidden outages, each after two power cuts in one partition, and 5 listings with `order_unknown`.

| It found | Cause |
|---|---|
| An id that was never installed, listed after its second undoing | A center that had missed the first undoing compared the dates of two retirements. Such a center now keeps no entry for that id |
| A good retirement undone, with the first form of r001's fix | A center spoke for retirements that had only just reached it at the heal |
| A history that lost a gap, and failed a read | [A torn line was made whole](bugs/n-torn-line-is-made-whole.md). 0.6.1 has that too |
| A good retirement listed with `order_unknown` | The price of r001's fix: one witness had lost power while the gateway still ran beyond the cut. The excuse had covered only the centers' power, and was widened |
| An unreadable first line of the outage file | The disk's model tore a write within a sector. That line is rewritten in place, and relies on whole sectors, so the model now keeps those. A disk that tears one gives a warning and a list that is not complete for a day |

Real agents also played the lead about undoings under 0.5.0: an upgrade straight or by way of 0.6.1, a rollback with more decisions, and a second upgrade. All 8 checks of the lists were right.

## What is left

- **When a folder is in doubt, and what follows its check** (`node/heritage.go`), **kept pictures** (`picture.go`), **the crash loop, doubted ids, and the keyring's saves** are still decided in `node`, so the simulator runs none of them.
- **`node` has not halved.** Most of the rest is sockets, seats and watches.
- **Each row of `--gateways` still has a recorder and a record of its own** ([r145](bugs/r145-each-api-of-a-site-keeps-a-record.md)). One recorder would need the feeds of several cores.
- **The simulated driver** opens no watch for a request, pauses nothing, and its writes take no time. So a slow or hung disk is tested only in `node`. Its start repeats `node/opening.go` in ten lines.
- `sim/disk.go`, which all other simulated tests use, still has its own simpler timer, with the recorder's pauses.
