# A leaf with a long keep-alive cannot be called until its next, once its hosts have restarted

Status: open. It is fixed unless the hosts of both sites lose their disks.

## Found by
A model that held the checker against L4. The checker gives such a leaf K + 5 s, where L4 says 30 s. That is the same at the default keep-alive.

## How it showed
The hosts of both sites restart between two keep-alives of a leaf. It notices nothing, and until its next keep-alive it is `not_found` with the mark. No answer is wrong.

## Cause
Leases are only in memory, so a new run of a host knows neither the leaf's address nor its run.

With empty disks, or behind a NAT that has forgotten the leaf, nothing could reach it: L5 pays for no more than one keep-alive in that time. With disks kept, and on a private APN, a stored lease would do.

## Fix
A host stores the address and run of each leaf whose keep-alive is over 25 s. After a restart it calls each every 7 s until its keep-alive is due, and the leaf renews at once. Four calls were too few: in garbage seed 581382 the carrier was out for all of them. With certificates that call is a prompt for the leaf's badge, so no key is stored.

With empty disks in both sites, only the members could know the address. Behind NAT it changes with each start of a leaf, so the list of leaves would never be at rest. That was not built.
A host saves every 2 s, so it also misses a leaf that came in the last moments before a crash.

## Cost
About 50 bytes of the file `hosting` for each such leaf. It is written whole when one comes, goes or moves.

## Test
`TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsRestart` passes, and `TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsLoseTheirDisks` is expected to fail.
The checker gives a leaf K + 5 s only after one of its hosts has had junk, or an empty or old disk.
