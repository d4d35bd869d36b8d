# A gateway that is cut off alone, and dies later, is dated from the cut

Status: impossible.

## Found by
The author of [an earlier fix](k33-false-dates.md).

## How it showed
By argument. The list says `silent at` the time of the cut, though the gateway ran on.

## Cause
The agent dates the loss of sight, as the manual says.

## Fix
None exists. In one run the gateway dies at noon. In the other its link fails at noon, and it dies at one. No datagram of it reaches anybody after noon in either, so every agent gives both the same date.

## Cost
None.

## Tried in vain
Not built: a span up to the present for every silent death. No outage would then have a time. [Where survivors show the cut](r008-return-beyond-a-cut.md), that is done.

## Test
`TestAGatewayThatIsCutOffAloneIsNotDatedBeforeItsDeath` in runtime/ledger is marked.
