# A retired leaf that lost power with its host stayed retired

Status: fixed.

## Found by
The recorder's search, once it had leaves (seed 199, the only one of 200).

## How it showed
In simulation. A cut left a leaf with one site. The other center retired it while it ran. Its side then lost power, and the leaf stayed off. After the heal the complete outage list lacked it.

## Cause
A host saved a sighting only when a lease began or ended. For a member, the neighbors' disks say that it still ran.

## Fix
With its sightings, a host saves which leaves have a lease. After a restart those that have not come count like a neighbor whose end it did not see, and raise the same doubts.

## Cost
A file of a few bytes a leaf, written with each save of a host's sightings, and within 3 s of the end of a lease. A leaf that died less than a lease before its host, beyond a cut, is listed with `order_unknown` if it was retired meanwhile.

## Tried in vain
On paper: a sighting for each leaf, of which there is room for 96. A doubt about every leaf's retirement that a restarted host had not heard, which would undo a thousand good ones for one that ran.

## Test
`TestALeafThatLosesPowerWithItsHostBeyondACutIsListed` in lab/run/recorded.
