# A retired gateway that returns and dies unwatched stays retired

Status: open. It is mostly fixed wherever the gateway or a neighbor has heard of the retirement. A return behind a cut, where nobody has, still undoes nothing. Nor may one of under a second, just after another retirement.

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

[An independent check](../independent-check-0.6.md) found a second case, on 24 real agents. Retire a gateway, and wait. Let no agent watch it. Retire another, start the first 0.3 s later, and kill it 0.2 s after it has three neighbors.
In 2 of 9 tries, which ran for 0.4 and 0.7 s, it stayed retired. Without the other retirement none of 6 did, nor any of 3 that ran until they were acknowledged.
The likely cause, from reading: for 3 s after any retirement comes in, a neighbor's Sync undoes none, and the gateway dies before it has fetched its own. Counting those 3 s for each id has not been tried. This case has no test.

## Tried in vain

By argument, none was built:

- Ending retirements at each gap loses them all at every restart.
- The roster shows a return only after the id had expired, and [an island brings expired ids back](n-island-brings-expired-ids-back.md) too, which would undo true retirements.
- Neighbors keep a lost peer's address, but not when it last ran.

## Test

`TestAReturnThatNobodyWatchedEndsARetirement` in runtime/node, on real sockets, and `TestAGatewayThatRunsHoweverBrieflyIsNoLongerRetired` in protocol/register.
