# A bench's ids stay in the record after a run that was marked

Status: fixed. The guess is gone.

## Found by

A tester of the operator's tools, on real agents.

## How it showed

A spare from a bench joined a district that was cut off, and restarted before the heal. Or a gateway of the fleet visited a smaller bench, where it was marked. The fleet's complete list then had the bench's ids.

## Cause

A marked run [compares no rosters](n-bench-with-the-fleets-name.md), and yet replaces the stored one.
Only the stored roster's gateways are set aside, so one that the record has and that roster lacks stays too, with no marked run.

## Fix

A bench with the fleet's network name looks like a site that missed a key and lost gateways. So its ids are always listed as dark, where they can be seen and retired, and nothing is set aside.
An agent that is given an inventory lists exactly that, less the running and the retired.

## Cost

Without an inventory, a bench that [0.5.0 did recognize](n-bench-with-the-fleets-name.md) is listed too.

## Tried in vain

Nothing.

## Test

`TestWhatMayBeABenchsIsListedAsDarkUnlessThereIsAnInventory` in runtime/node.
