# A listing never crossed a narrow link

Status: fixed.

## Found by
A model testing the clients.

## How it showed
`range 0/0` of 1,606 gateways listed none over 64 kbit/s.

## Cause
Its first page of 4,096 could not come within the timeout.

## Fix
Pages begin at 256, and grow as far as they should come within 4 s.

## Cost
One more request for a long range.

## Test
`TestAListingCrossesANarrowLink`.
