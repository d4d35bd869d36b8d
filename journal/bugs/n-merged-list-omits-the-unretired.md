# A merged outage list omitted a gateway that was unretired beyond a cut

Status: fixed.

## Found by
A model testing the clients on real agents.

## How it showed
A center that was cut off undid a retirement. `outage --api A --api B` exited 0 without that gateway.

## Cause
The client could not tell an agent that has undone a retirement from one that has not heard of it, and went by the large side's retirement.

## Fix
A dark gateway has `unretired_at`. A retirement takes it out of a merged list only if it is later than that.

## Cost
It goes by the agents' clocks, like the rest of a merged list. An agent of 0.6.0 does not give the date.

## Tried in vain
On paper only: counting only retirements made in the cut. With no standing picture, nobody knows when that began.

## Test
`TestWhatWasUnretiredBeyondACutIsDark` in client, and `TestADeathSaysWhenItsRetirementWasUndone` in runtime/ledger.
