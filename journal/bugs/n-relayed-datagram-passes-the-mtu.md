# A relayed datagram can pass an MTU of 576

Status: open.

## Found by
A tester of the core.

## How it showed
A relay with `--advertise` passed on 557 bytes, where 548 fit.

## Cause
The room that a sender leaves for relaying is too small for a relay that states its address.

## Fix
None is merged. [A patch](k18-unmerged.patch) has one among other changes, whose tests were not finished.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAFullDatagramFitsEveryPathThroughARelayThatAdvertises` is expected to fail.
