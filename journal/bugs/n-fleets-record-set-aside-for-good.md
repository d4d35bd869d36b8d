# After a visit to a bench, the fleet's own record was set aside for good

Status: fixed.

## Found by

A tester of the operator's tools, on real agents. It was in no release.

## How it showed

The stretches of watching were lost, and a complete list lacked a dark gateway that the rosters had forgotten.

## Cause

A marked run on the bench replaced the roster. The next start [filed the fleet's record](n-bench-with-the-fleets-name.md) under that.

## Fix

A roster takes only its own gateways aside, and no stretch of watching.

## Cost

A bench's stretches of watching stay in the record.

## Tried in vain

Nothing.

## Test

`TestABenchsRosterTakesNoneOfTheFleetsGatewaysAside` in runtime/store.
