# A retired gateway that returns and dies unwatched stays retired

Status: open. It is fixed wherever the gateway or a neighbor has heard of the retirement. A return behind a cut, where nobody has, still undoes nothing.

## Found by

A tester of the outage record.

## How it showed

A retired gateway ran and died while the picture's agent was down. The complete list left it out. `--retired` had it, with a date that spans the gap.

## Cause

A retirement ends when a watch sees the gateway.

## Fix

Every gateway holds [the register](../register.md). The one that returns undoes its own retirement, and so does each neighbor that hears it.

## What is left

A gateway is retired on one side of a cut, and then runs and dies on the other. After the heal it is still retired, so the outage list leaves it out. That is from reading, and has no test.

This was taken for a limit, since the same datagrams cross if it ran just before it was retired. But [the two runs differ](../limits-checked.md), and a doubt need not hide a gateway. Neither of these has been tried:

- Each retirement names the last run that its maker knew of, as those from 0.5.0 do, and word of a later run undoes it. A run just before the retirement then lists the gateway as dark once more, which is the safe side. Those who heard it must keep that run until the heal.
- At the heal each side says how long ago its event was, by its steady clock. That orders the two, unless they were close together or those who knew have restarted.

## Tried in vain

By argument, none was built:

- Ending retirements at each gap loses them all at every restart.
- The roster shows a return only after the id had expired, and [an island brings expired ids back](n-island-brings-expired-ids-back.md) too, which would undo true retirements.
- Neighbors keep a lost peer's address, but not when it last ran.

## Test

`TestAReturnThatNobodyWatchedEndsARetirement` in runtime/node, on real sockets, and `TestAGatewayThatRunsHoweverBrieflyIsNoLongerRetired` in protocol/register.
