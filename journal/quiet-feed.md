# A quiet feed, and an id for each outage

## The problem

A link that dropped for 3 s reached an outage system as a `down` and an `up` from each control center, with nothing to match them by.

## Holding downs back

| Option | Why not, or why |
|---|---|
| The watch's `DownAfter` | It holds downs in memory, goes by a steady clock, and makes a last lookup. After a crash the forwarder sends again from its saved place, and a number must then stand for the same message. So its choice must follow from the stored events alone. Only the check of the delay is shared. |
| Keep the history's order, and wait at each down | It needs no new cursor. But in a storm every `up` would come a whole delay late. |
| Held downs in the state file | 20,000 of them are 5 MB, written five times a second. A consumer that reads a skipped stretch from the agent would get other events than the feed's. |
| **A cursor with two halves** | The second half lies before the oldest down that is held. Downs are released in order, so reading that stretch again gives the held ones back. `/v1/events` uses the same code. |

A down is released before the first event that was noted after it was due. With no such event the clock must do, but a heartbeat does not show that an earlier `up` is on the disk. So the reader asks anew, which has the agent save, and `synced` gives `stored_until`.

The price: the length is that between the two events' `noted`. If the agent is stopped or stale when a down falls due, and finds the gateway up afterwards, both events are sent, and the `up` is not witnessed. A watch would drop them. To drop them here would lose a real outage whenever the forwarder was away too, since after a crash the history knows only to within 10 minutes how long it was watching.

The delay has since come to [count from the earliest start](two-feeds.md#when-a-down-is-due).

## The id

| Option | Why not, or why |
|---|---|
| Gateway and boot number | Two outages of a link in one run get one id, and a consumer drops the second. |
| Each center counts | Once one center misses a blink, they differ for the rest of the run. |
| The start, rounded | Two centers' times fall on both sides of a boundary now and then. |
| The gateway counts the watchers that have forgotten it | A center's restart would raise 60,000 counts, and the other center would have to ask them all. |
| **The gateway keeps the highest count that a watcher tells it** | A ledger that sees a return in the same run tells it the next count. Two that saw it tell it the same. The others get news, and ask. Nothing is sent where nothing was dark. |

The outage file has the count above the 32 bits of its run, which earlier releases cut off. A history's line has the id where 0.6.1 had a key, and that release passes over a key that it cannot find. It then takes the file for one with keys, and so does not trim it in place on a full disk.

## What was measured

Twenty real agents, two of them centers, each with a forwarder at `--down-after 12s`. Four gateways were cut off, paused, killed or stopped eight times each, for 1.5 to 7 s or for 22 to 26 s. A forwarder was killed every few seconds, and at times left off for 20 s.

| Run | Long outages | The consumer had | Downs that the centers stored | Ids that both had |
|---|---|---|---|---|
| 19 crashes of a forwarder | 14 | 14 | 24 and 24 | 24 |
| 18, and 5 restarts of a center | 12 | **11** | 21 and 19 | 18 |
| 19, and 5 restarts of a center | 17 | 17 | 32 and 30 | 29 |

No short outage came, and none twice. The one that was missed got its verdict over 10 s late at both centers, which then had it as dark for only 11.7 s and 10.2 s. The delay counts from the verdict, as a watch's does. Why that was so late was not traced: the fleet shared two cores with a build.

`TestTwoCentersSendOnlyTheLongOutagesAndUnderTheSameIDs` keeps a short form of that, in which one center misses a blink.

## What is left

- A center that was not watching while the count rose, and then finds the gateway dark, gives the older id. Nobody can ask a dark gateway.
- A leaf, or a gateway of 0.6.1, keeps no count, so each center goes by its own.
- A Go client's own `down`, for a gateway that went while its stream was broken, has no id unless that said goodbye.
