# Four more ways past the upgrade's guards

Status: fixed.

## Found by
A model that was given the fix to try and break.

## How it showed
`back` passed over a finished gateway that was off. A forced purge on a switched gateway left no agent serving, and `FERNMOOR_FORCE=0` forced. The purge passed while a switched gateway was restarting its new agent. Removing a drop-in left a dead link that blocked every step. All but the third came from the first fixes.

## Cause
The noted ids counted as gateways that still have the old agent. Force skipped the local check too, and any value was yes. An agent that restarts looks like one that was removed. systemd refuses a unit with a dead link.

## Fix
Noted ids only add to what the new fleet must have. Force spares only the listing, and the variables are read as booleans. The purge lists the fleets twice, 10 s apart. Drop-ins are copied.

## Cost
The purge takes 10 s and one listing more. A new agent that is down for longer than that is still taken for removed.

## Tried in vain
Nothing.

## Test
`TestAGatewayThatHasFinishedAndIsOffHoldsUpARollback`, `TestForceSparesOnlyTheCheckOfTheFleets`, `TestASwitchedGatewayWhoseNewAgentIsRestartingHoldsUpTheRemoval`, `TestPackages`.
