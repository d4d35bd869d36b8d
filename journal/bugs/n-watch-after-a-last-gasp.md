# A watch was accepted just after a last gasp

Status: fixed.

## Found by
A model testing the clients.

## How it showed
It ended only 5 s later, while other requests were refused at once.

## Cause
The last gasp ended only the watches that were open.

## Fix
A node that has said goodbye refuses new ones.

## Cost
None.

## Test
`TestALastGaspEndsRequestsAndMayBeFollowedByAClose`.
