# Two feeds, and when a down is due

## The problem

The manual told a consumer of two centers to open an outage at a `down` with a new id, and to close it at an event with that id or with none. That [hid outages](bugs/s-late-up-closes-a-live-outage.md) with no fault at all.
Ids could be mended for plain use. But a center that has missed a return can only give the earlier outage's id, since nobody can ask a dark gateway. So no rule that goes by ids alone is safe.

## The consumer's rule

| Option | Why not, or why |
|---|---|
| Ids alone, mended | It is right for two centers that miss nothing, and old consumers go on with it. After a restore or a long stop, an outage has an id that has ended. |
| A list for each feed, and dark if either has it | It never hides. But the outages of a center that has failed stay open, which is what the second center is for. |
| That, and any `up` ends the other's entry with its id | A center that missed a return and a second death is overruled by the first `up`. |
| That, unless the `up`'s time lies in a gap of the entry's feed | It compares two centers' clocks. |
| That, only for an entry that was watched throughout | The search hid an outage in 1 of its first 24 runs with leaves. A leaf keeps no count, so one center's earlier, silent outage had the id of the other's goodbye. |
| **That, and only if both downs were witnessed** | A leaf's witnessed down ends its run, so its id is never used again. |

The recorder's searches judge this rule twice. With both feeds caught up, it must give the centers' lists. With one feed stopped at any earlier step, it must hide nothing that the other center lists.
It errs towards an open outage: a silent leaf's, or one that has lasted through a gap, is closed only by its own feed.

## When a down is due

An outage may be left out only if it is known to be short, so the delay must count from the earliest start. Downs are then no longer due in the history's order, on which [the cursor](quiet-feed.md) relied.

| Option | Why not, or why |
|---|---|
| Keep the order, and send the `down` with its `up` if the outage may have been long | The alarm comes only when the outage is over, and the cursor between the two needs a mark too. |
| Release all before one that is due | One leaf would raise an alarm for every gateway that is restarting. |
| Send at once each `down` that was not witnessed | Every blink of a leaf would be an alarm. |
| **Release by the start, and put the last one's rank in the cursor** | Reading the stretch again holds each down that ranks higher. A cursor of the preview of 0.7.0 has no rank, and so holds all. |

The forwarder keeps that rank apart in its state, so that the preview of 0.7.0 can still read the file. Each release begins a new epoch after the other, since a number would stand for another message.
