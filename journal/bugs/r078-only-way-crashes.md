# A blocked gateway is denied when its only way crashes

Status: impossible.

## Found by
The model that built the vetoes, by argument.

## How it showed
A block leaves a gateway one way to the fleet. That one crashes, and the gateway is denied.

## Cause
The fleet receives just what it would if both had died: see [the two runs](../vetoes.md#what-no-wait-can-mend). P8 counts the only way's faults as the gateway's own.

## Fix
None. A way that only fades is [another bug](k03-one-slow-way-left.md).

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestABlockedGatewayIsNotDeniedWhenItsOnlyWayCrashes` is expected to fail.
