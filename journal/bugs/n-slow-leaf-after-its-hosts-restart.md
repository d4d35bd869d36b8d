# A leaf with a long keep-alive cannot be called until its next, once its hosts have restarted

Status: open. It is fixed unless the hosts of both sites lose their disks, and their neighbors restart or are cut off too.

## Found by
A model that held the checker against L4. The checker gave such a leaf K + 5 s, where L4 says 30 s. That is the same at the default keep-alive.

## How it showed
The hosts of both sites restart between two keep-alives of a leaf. It notices nothing, and until its next keep-alive it is `not_found` with the mark. No answer is wrong.

## Cause
Leases are only in memory, so a new run of a host knows neither the leaf's address nor its run.

The leaf cannot find out by itself: an empty packet every 30 s is 2.4 MB a month, and L5 allows 2 at a keep-alive of 5 minutes. So somebody must remember where it is. Behind a NAT that has forgotten the leaf, nothing could reach it.

## Fix
A host keeps the address and run of each leaf whose keep-alive is over 25 s, in two places.

- **On its disk,** every 2 s.
- **In the memory of three neighbors** that are no hosts, as a register that only they copy. It shows them the digest every second, so a host with an empty or old disk fetches what it has lost, and so does a neighbor that has restarted.

After a restart it calls each such leaf every 7 s until its keep-alive is due, and the leaf renews at once. Four calls were too few: in garbage seed 581382 the carrier was out for all of them. With certificates that call is a prompt for the leaf's badge, so no key is stored.
Both copies lag by a second or two. So a leaf renews once more within 25 s of each new lease, and of a new address: in clean seed 700597 both hosts failed 0.1 s after they had learned one. It does not if it has also moved in its last five renewals, or a NAT that forgets would double its data.

## Cost
About 50 bytes of the file `hosting` for each such leaf. It is written whole when one comes, goes or moves. Each of the three neighbors receives a datagram a second, and holds an entry for each leaf. A fleet with no long keep-alive pays none of this.

## Not built
Only a copy on every member's disk would cover the rest, so there is no proof that it is a limit. Behind NAT, each return from a storm changes thousands of addresses.
By arithmetic, 12,000 leaves that return would then send every member half a megabyte, just as it is needed for lookups. That is a cost in every storm, for a case that needs both sites' disks and six members to fail within one keep-alive.

## Test
`TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsRestart` passes with kept and empty disks, and `TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsLoseTheirDisksInABlackout` is expected to fail.
The checker gives a leaf K + 5 s only after one of its hosts has had junk, or has lost its disk while the members were cut apart, scrambled, on bad links or over a quarter off.
