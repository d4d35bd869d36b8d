# A leaf with a long keep-alive cannot be called until its next, once its hosts have restarted

Status: open.

## Found by
A model that held the checker against L4. The checker gives such a leaf K + 5 s, where L4 says 30 s. That is the same at the default keep-alive.

## How it showed
The hosts of both sites restart between two keep-alives of a leaf. It notices nothing, and until its next keep-alive it is `not_found` with the mark. No answer is wrong.

## Cause
Leases are only in memory, so a new run of a host knows neither the leaf's address nor its run.

With empty disks, or behind a NAT that has forgotten the leaf, nothing could reach it: L5 pays for no more than one keep-alive in that time. With disks kept, and on a private APN, a stored lease would do.

## Fix
None. Restart the sites one at a time, with the longest keep-alive between them.

## Cost
None.

## Tried in vain
Nothing. A host would have to store each leaf's address and run, and with certificates its key.

## Test
`TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsRestart` is expected to fail.
