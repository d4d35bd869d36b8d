# The wrong answers that leaves began with

[The first build](leaves.md) and [its trial](leaves-first-trial.md) left these. Each has a test, in `sim/host_doubt_test.go` or `sim/leaf_ids_test.go` unless it is about the disk or the outage list.
The first three had been only leads. With the mend taken out, the tests show the first two as real denials, and the replay as a dead leaf found.

| Wrong | Mended by | The other way |
|---|---|---|
| A member that slept through the start of the first hosts denied leaves until a neighbor's next Sync | Each report says that the fleet has hosts, so the denial itself is the sign | Waiting for a Sync after each stall would slow fleets that have no host |
| Two replayed runs ended a running leaf's lease | No run's lease ends sooner for another's coming | |
| A replayed keep-alive had a dead leaf found within `max_age` | A run must answer a stamp once in each lease. Watches still believe slow tries, or a leaf that can only send would keep them stale | A clock in each keep-alive: leaves have none to trust |
| After a blackout, members denied a new leaf unmarked, since they saved the list up to an hour late | Each saves it a second after a change. The newest 256 have a file of their own, so that is at most 8 KB and not 2.4 MB | Storing prefixes needs a feeder's length, which the product does not know |
| A leaf with a long keep-alive was denied once the only host that allowed it was removed. A host with a shorter one made it pass its plan | The keep-alive is in the leaf's entry. Hosts have no setting, and are sure leaf by leaf | One longest keep-alive for the fleet lets a single hourly leaf mark all denials for an hour |
| By reading: if the carrier failed just before a slow leaf was due at new hosts, they were sure before any other was overdue | Some leaf must have reached the site since that one was due | |
| A host whose socket overflowed went on listening | It reads the kernel's count, and begins its wait again once it has dropped 4 s of the last 15 | Any drop at all would mark four minutes after each burst |
| A host that woke made leases of keep-alives that had lain in its socket, and so took denials back | It drops those. A running leaf tries again | |
| A silent leaf's outage was dated at its denial, and called exact | It is dated between its last word and its denial. One that only a later watch finds may have begun a whole lease before the last watch ended | |
| By a tester: a goodbye soon after a crash waited for the crashed run's lease, and was dated at its lapse | A run that has answered from the same address ends the one before. From another it may be a twin, so the goodbye still waits, but is not called exact | |
| A goodbye was marked if each site had a second host with that run's lease | A word of a lease also says whether the host is sure | |

## Retired leaves

A retired leaf is no longer expected, and its first hosts withdraw its entry once they are sure that it is off. Undoing the retirement lists it again. They also withdraw one whose id now runs as a member.

The risk was a return at that moment, acknowledged by a host that has yet to hear of the withdrawal. So a host that knows the entry to be new says so, and the leaf does not join while either site does.
A leaf that kept running while it was retired is denied for a few seconds after it is next heard, which P4 allows after its own outage.

## A member's id

A host looks a leaf's id up among the members if its roster has that. A new leaf is then not listed, and a listed one shows as that member's twin. A lookup with no verdict holds no leaf back, so a storm stops no join.

## What is left

- The acknowledgement goes by time. A member whose disk hangs through it, and that then loses power with all the rest, comes back without the leaf. One that has it is enough to spread it.
- A host that has been cut off from the members since before a leaf's keep-alive was lengthened goes by the shorter, until its list has caught up. That was not tried.
- Withdrawn entries keep their place, and a list has room for 98,304 ids in all.
