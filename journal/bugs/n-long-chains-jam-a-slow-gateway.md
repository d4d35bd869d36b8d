# With a utility's own CA, a slow gateway jammed as it joined

Status: fixed. Its first range over a large feeder must still fetch every member's chain.

## Found by

A model testing the core on real agents.

## How it showed

Six gateways on 64 kbit/s were acknowledged after 20 to 100 s, and tables were still wrong after 100 s.

## Cause

Each echo waited for its sender's chain, so both ends repeated their tries, also through relays. Each repeat demanded the chain again. The answers filled the outbox, and a gateway with a full outbox made no demands of its own.

## Fix

A chain is demanded once at a time, and chains get half of a slow link. A slow gateway drops demands that it could not answer in time, and always makes its own. A candidate whose echo is held is not tried again for 3 s, and the joiner's window stays after the join.
Simulated among 100, in six seeds, the fleet is exact after 23 to 46 s with chains of 700 bytes, and 35 to 48 s with 2,400. Before, it took 113 s or more. Those chains were [shorter on the wire](n-real-chains-jam-field-links.md).

## Cost

None with the fleet's own authority, or with a key.

## Tried in vain

Pacing the demands alone left 105 s or more. Sending proofs before repair was no better with 700 bytes, and worse with 2,400. Telling the link's gauge of a held echo changed nothing.

## Test

`TestSlowGatewaysWithLongChainsJoinInTime` in lab/run/sim.
