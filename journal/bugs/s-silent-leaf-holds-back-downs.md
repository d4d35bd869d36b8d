# A silent leaf held back a stream's verdicts on members

Status: fixed.

## Found by
A model that used the product as a crew would.

## How it showed
A feeder's tail died with its leaf. The stream left dead members `waiting`, though lookups denied them.

## Cause
The members' last verdicts come only in their final answer, which waited for the leaf.

## Fix
A stream passes those on at once.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestASilentLeafHoldsBackNoStreamsVerdictOnAMember`.
