# A merged outage list was complete with most of a running fleet as dark

Status: fixed.

## Found by
A model testing the clients.

## How it showed
One center was cut off, and the other lost its link just as `Client.Outage` was called. The list was complete and unmarked, with 15 running gateways of 20, twice of 2.

## Cause
The cut-off agent's marked denials settled the differences, while the mark came from the other's earlier list.

## Fix
A marked denial settles nothing for a list that has no mark.

## Cost
None.

## Test
`TestAMarkedDenialCompletesNoUnmarkedOutage`.
