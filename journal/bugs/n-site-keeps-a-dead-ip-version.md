# A site of several machines kept an IP version that its router had stopped passing

Status: fixed. 0.6.0 has it too.

## Found by
A model testing [the fix for one machine](n-found-at-a-dead-ip-version.md) on real agents.

## How it showed
A dual-stack site of 2 or 4 lost its uplink for the version that it gave out. In 6 runs of 6 it was then found at the dead addresses, or denied, though its seeds answered over the other version.

## Cause
The site's own datagrams showed that the version worked, so each gateway went on stating that address to its seeds.

## Fix
A gateway with few direct neighbors, which is cut off or needs relays, asks up to three seeds over the other version to pass a message back to each of its two addresses. It does so at every audit. Once three have come back by the other version, and none by its own, it moves.
In a plain cut none comes back, and after a heal both do, so nobody moves. The script then passed 5 runs of 5.

## Cost
Up to six small messages every 8 s, in that state only. The move takes 12 to 40 s, and needs a seed of the other version.

## Tried in vain
Testing only if most neighbors need relays. The last of a site of four then stayed, in 1 run of 5.

## Test
`TestASiteWhoseUplinkLosesOneIPVersionUsesTheOther`.
