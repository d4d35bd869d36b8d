# The page did not say that a retirement had been made in part

Status: fixed.

## Found by
A model testing the clients, by reading. It was in no release.

## How it showed
In a browser test whose second request was refused, the page said nothing of the first, and left it out of its count after another try.

## Cause
It counted on a copy of the change.

## Fix
It counts on the change itself, and another try sends only the rest.

## Cost
None.

## Test
`TestARetirementThatIsRefusedHalfwaySaysHowFarItGot`.
