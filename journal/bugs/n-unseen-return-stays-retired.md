# A retired gateway that returns and dies unwatched stays retired

Status: impossible.

## Found by

A tester of the outage record.

## How it showed

A retired gateway ran and died while the picture's agent was down. The complete list left it out. `--retired` had it, with a date that spans the gap.

## Cause

A retirement ends when a watch sees the gateway.

## Fix

None is possible in general. If its district had power for a minute and lost it again, every gateway that saw it is off, and the next run sees just what it would have without the return. A second agent with the picture does see it, and `outage` with both lists it.

## Tried in vain

By argument, none was built:

- Ending retirements at each gap loses them all at every restart.
- The roster shows a return only after the id had expired, and [an island brings expired ids back](n-island-brings-expired-ids-back.md) too, which would undo true retirements.
- Neighbors keep a lost peer's address, but not when it last ran.

## Test

`TestAReturnThatNobodyWatchedEndsARetirement` in runtime/store is expected to fail.
