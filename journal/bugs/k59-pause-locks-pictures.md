# A pause within a read locked pictures for three times as long

Status: fixed.

## Found by

A model testing the outage record. A model testing for hangs and leaks.

## How it showed

After a pause of 3 s, pictures, outage lists and `/metrics` hung for 9 s.

## Cause

The rest that follows a read was three times its length by the clock, with no cap.

## Fix

It is at most 50 ms.

## Cost

None.

## Test

`TestAPauseWithinAReadHoldsUpNoLaterOne` in runtime/node.
