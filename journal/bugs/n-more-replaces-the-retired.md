# The page's "More" replaced a long list of the retired

Status: fixed.

## Found by
A model testing the clients, by reading.

## How it showed
Beyond 4,096 retirements the page offered "More", which asks for living gateways.

## Cause
The button showed for any answer with a `next`.

## Fix
Only a range has it. The list of the retired already says to narrow the range.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestALongListOfTheRetiredOffersNoPageOfTheLiving`.
