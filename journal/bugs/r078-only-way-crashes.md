# A blocked gateway is denied when its only way crashes

Status: limit. P8 counts the only way's faults as the gateway's own.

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

## Checked by a second reader, a model

The proof holds, for as long as the block lasts. The fleet knows that the gateway needed a relay, and could go on refusing or marking it. But if both have died, P4 demands a plain answer after 30 s, and the two runs are still alike then.
It does not cover a gateway that has a second way which nobody has tried. It happens in every such run.

## Test
`TestABlockedGatewayIsNotDeniedWhenItsOnlyWayCrashes` is expected to fail.
