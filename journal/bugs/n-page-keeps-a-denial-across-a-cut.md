# The page kept a plain "Not found" across a cut

Status: fixed.

## Found by
A model testing the clients in the last round.

## How it showed
An id that was off stayed "Not found", unmarked and "updating by itself", after the page's gateway was cut off and the id started beyond the cut. One looked up in the cut kept "Cut off" after the heal.

## Cause
A lookup was asked again only when a gateway of its picture changed.

## Fix
A denial whose mark differs from its live picture's is gray, and is asked again.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestADenialFollowsTheMarkOfItsPicture`.
