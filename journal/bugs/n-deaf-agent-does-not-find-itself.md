# An agent that had lost all UDP did not find its own gateway

Status: fixed.

## Found by
`make failover`.

## How it showed
A lookup and a batch got a retry for the first agent's own gateway. 0.6.0's client had hidden that by [denying it](r027-isolated-agent-finds-slowly.md).

## Cause
The agent had its address all along. A gateway finds itself by a datagram to that address, which the block dropped with all others.

## Fix
A joined node that no neighbor answers gives its own record without a datagram, if it still has that address.

## Cost
None.

## Tried in vain
Repeating the retry until the deadline held the watch up for over 30 s.

## Test
`TestAGatewayThatCannotSendEvenToItselfFindsItself`.
