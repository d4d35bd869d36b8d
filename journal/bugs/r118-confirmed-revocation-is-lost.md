# A confirmed revocation never reached the fleet

Status: fixed.

## Found by

A model testing certificates on real agents.

## How it showed

`revoke` of 20 ids through the agent of one of them exited 0, and the fleet never heard of it. It also exited 0 at an agent that had just been cut off.
`--renew` exited 0 at an agent that had not joined, and the fleet later lost every revocation. `--fleet-key` passed its check on one side of a cut.

## Cause

Confirmed meant that one disk had it, and that the agent had no warning before. A revoked gateway answers no Fetch. The commands took any agent's list for the fleet's.

## Fix

Every form goes through `Node.Revoke`. After the write it asks each neighbor what its disk holds. It confirms once all have it, or half after 6 s and 20 round trips, and it has no mark itself. Neighbors that are dropped meanwhile still count, so a fresh cut shows.
An agent writes its own revocation last, and never confirms that. `--renew` and `--fleet-key` change nothing at an agent that knows of a cut, and `--renew` reads the list again after each confirmed write.
A neighbor of 0.6.0 says nothing of its disk, so it counts once it has the key that was made after these revocations.

On 40 real agents, a site of six exited 3 at each of 0, 1, 2, 3, 4, 6 and 10 s after its cut.

## Cost

A command takes 1 to 2 s, and 6 s if a neighbor is silent. One with 8,000 ids took 79 s. An agent that revokes itself, or its only peer, now exits 3. An agent of 0.6.0 still confirms by its own disk.

## Tried in vain

With a fixed 6 s, a site of 50 on round trips of 1 s still confirmed just after its cut. A model testing the fix found that. All ten of its commands now exit 3.
Not built: a roll call of the whole fleet after each write. It takes a minute among 60,000, and any silent gateway would spoil it.

## Test

In cmd/fernmoor: `TestRevocationsThroughAnAgentAmongThemReachTheFleet`, `TestAConfirmedRevocationIsOnOtherDisks`, `TestAnAgentThatHasJustLostItsFleetConfirmsNothing` and `TestARefusalByOneOfTwoAgentsDoesNotSayThatNothingIsRevoked`.
