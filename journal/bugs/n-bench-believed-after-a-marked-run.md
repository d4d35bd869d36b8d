# A bench's ids stay in the record after a run that was marked

Status: open.

## Found by

A tester of the operator's tools, on real agents.

## How it showed

A spare from a bench joined a district that was cut off, and restarted before the heal. Or a gateway of the fleet visited a smaller bench, where it was marked. The fleet's complete list then had the bench's ids.

## Cause

A marked run [compares no rosters](n-bench-with-the-fleets-name.md), and yet replaces the stored one.
Only the stored roster's gateways are set aside, so one that the record has and that roster lacks stays too, with no marked run.

## Fix

None was tried. Storing the doubted roster would cover the first case.

## Cost

None.

## Tried in vain

Nothing.

## Test

`TestABenchsRecordIsSetAsideAfterARunThatWasCutOff` and `TestARecordsGatewayThatItsRosterLacksGoesWithItsFleet` in runtime/store are expected to fail.
