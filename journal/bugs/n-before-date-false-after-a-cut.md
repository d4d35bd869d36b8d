# A picture that was first opened during a cut dated a later death before its opening

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

A gateway ran on beyond the cut for 40 s. After the heal, the complete list called it "silent before" the moment at which the picture was opened.

## Cause

A cut showed itself only by a gateway that returned in the same run. Of one that no watch has seen, no run is known.

## Fix

The return of such a gateway counts as the end of a cut too.

## Cost

When one that was dark before the watching returns, those that were found dark within 30 s of it get a later bound, even if there was no cut. `first` keeps the earlier one.

## Test

`TestNoDateRestsOnATimeInWhichTheGatewayCouldNotBeSeen` in runtime/ledger.
