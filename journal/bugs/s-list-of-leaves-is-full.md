# A leaf beyond the list's 98,304 ids was dropped in silence

Status: fixed.

## Found by
A model that reviewed the code.

## How it showed
It never joined, warned of nothing, and renewed its leases every 4 s for good.

## Cause
Hosts wrote entries only as far as there was room.

## Fix
The leaf and the hosts warn `fleet_too_large`, and the leaf keeps to its keep-alive. The cap stays, since a withdrawal must outlast every old copy of the list.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestALeafForWhichTheListHasNoRoomSaysSo`.
