# A retirement that had failed on a hung disk took in gateways that died afterwards

Status: fixed.

## Found by

A model testing the fixes of the outage record.

## How it showed

The command failed after 10 s. A gateway died 15 s later. When the disk answered again, that one was retired too, and the complete list omitted it.

## Cause

The change kept its place in the queue for the disk, and was applied to whoever was dark when its turn came.

## Fix

A change that has not been made when its request ends is never made. The error says which it is.

## Cost

None.

## Test

`TestAChangeThatHasFailedIsNotMadeWhenTheDiskReturns` in runtime/node.
