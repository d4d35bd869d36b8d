# A retired gateway that returns and dies unwatched stays retired

Status: fixed. [A restart before the heal](n-restart-hides-a-return.md) has its own page.

## Found by

A tester of the outage record.

## How it showed

A retired gateway ran and died while the picture's agent was down. The complete list left it out. `--retired` had it, with a date that spans the gap.

## Cause

A retirement ends when a watch sees the gateway.

## Fix

Every gateway holds [the register](../register.md). The one that returns undoes its own retirement, and so does each neighbor that hears it.

That left two cases: a run behind a cut, among gateways that had not heard of the retirement, and one of under a second just after another retirement,
which [an independent check](../independent-check-0.6.md) found on real agents in 2 of 9 tries. Now [each retirement has an age](../returns.md), and neighbors keep when they last heard a gateway.

## Tried in vain

By argument, none was built:

- Ending retirements at each gap loses them all at every restart.
- The roster shows a return only after the id had expired, and [an island brings expired ids back](n-island-brings-expired-ids-back.md) too, which would undo true retirements.
- Neighbors keep a lost peer's address, but not when it last ran.

## Test

`TestAReturnThatNobodyWatchedEndsARetirement` in runtime/node, on real sockets, and `TestAGatewayThatRunsHoweverBrieflyIsNoLongerRetired` in protocol/register.
protocol/register/return_test.go has both later cases, and the runs that must undo nothing.
