# The examples sent a crew to no address

Status: fixed.

## Found by
A model testing clients and connectors.

## How it showed
With the nearest recloser behind NAT, they said "DNP3 at :20000" and "invalid AddrPort", and did not name the next one.

## Cause
Neither looked whether a gateway has an address.

## Fix
Both pass over a recloser that has none.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestARecloserWithNoAddressIsPassedOver` and `TestThePythonExamplePassesOverARecloserWithNoAddress`.
