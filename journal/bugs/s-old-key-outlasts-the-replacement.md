# Replacing the authority could leave the old group key in use

Status: fixed.

## Found by
A model that reviewed the manual, which asked the operator to notice.

## How it showed
In the simulator, the last gateway that trusted the old authority died, or came back with an empty data folder. The fleet kept the key that this one had given to any of the old authority's gateways.

## Cause
Only a gateway that had itself dropped the authority, and remembered that, called for a change.

## Fix
After the handover, a gateway names its oldest authority beside each Sync. A neighbor that has dropped that one calls for a change if the key has stayed for a minute after the last such word.

## Cost
About 7 bytes a Sync from step 3 to step 5.

## Tried in vain
At first a neighbor called for a change in any case. The key then kept changing for minutes after an ordinary step 5.

Two ways were dropped on paper. A change for each newcomer with an empty disk would go on for ever. Refusing the old authority's gateways once any gateway has dropped it would let one early step 5 shut them all out.

A thief in the fleet can still plant a key with so low an id that no honest one beats it. Only a revocation ends that, and the manual asks for one if the authority was stolen.

## Test
`TestTheOldAuthoritysKeyEndsHoweverItsLastFriendGoes`.
