# The upgrade's guards passed when they could not see

Status: fixed.

## Found by
A model testing the operator's tools, and one that followed up its leads.

## How it showed
Step 3, the purge of `fernmoor-next` and `back` passed just after a restart, with the link out, or with a laggard off. `switch` passed over a laggard that was rebooting. The living were then denied, unmarked.

## Cause
An agent with no neighbor was taken for one in no fleet. Steps that end a fleet ignored those that were off. The old release forgets a gateway at its goodbye, so a rebooting one was in no list.

## Fix
Every step needs the fleet that it relies on whole, and always asks who has switched. It needs the other fleet whole too, unless that is shown to be ending: its agent has lost no more peers to silence than it has neighbors, or others have left it: some gateway has finished, or a quarter of a sample refuse a datagram at the new port. Steps that end a fleet wait for those that are off. Installing `fernmoor-next` notes the old fleet, and later steps expect all of it. Only `--force` and `--skip-off`, or their variables for the packages, go on regardless.

## Cost
Step 1 lists the old fleet, so it needs the same pace as the others. A fleet with dead gateways needs `FERNMOOR_SKIP_OFF=1` for step 3. A laggard that is down both at step 1 and at step 2 of one gateway is still unknown to that one.

## Tried in vain
The count of lost peers alone refused the last gateways of a rollback, which hold a few. Refusing whenever the ending fleet is not whole would refuse the later half of every upgrade. It was not built.

## Test
`TestAStepIsRefusedUntilTheWholeFleetHasTakenTheOneBefore`, `TestAGatewayThatIsRebootingIsStillExpected`.
