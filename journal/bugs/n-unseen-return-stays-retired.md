# A retired gateway that returns and dies unwatched stays retired

Status: fixed.

## Found by

A tester of the outage record.

## How it showed

A retired gateway ran and died while the picture's agent was down. The complete list left it out. `--retired` had it, with a date that spans the gap.

## Cause

A retirement ends when a watch sees the gateway.

## Fix

Every gateway holds [the register](../register.md). The one that returns undoes its own retirement, and so does each neighbor that hears it.

A limit stays, with two runs that look alike. In one, a gateway runs and dies behind a cut, and is then retired on the other side. In the other, it is retired first, and nobody behind the cut has heard of that.
The same datagrams cross in both, and only clocks could tell them apart.

## Tried in vain

By argument, none was built:

- Ending retirements at each gap loses them all at every restart.
- The roster shows a return only after the id had expired, and [an island brings expired ids back](n-island-brings-expired-ids-back.md) too, which would undo true retirements.
- Neighbors keep a lost peer's address, but not when it last ran.

## Test

`TestAReturnThatNobodyWatchedEndsARetirement` in runtime/node, on real sockets, and `TestAGatewayThatRunsHoweverBrieflyIsNoLongerRetired` in protocol/register.
