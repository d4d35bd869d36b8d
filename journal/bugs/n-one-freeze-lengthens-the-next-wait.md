# After one freeze of an agent, a client waited twice as long for the next

Status: fixed.

## Found by
A model testing the clients in the last round.

## How it showed
An agent froze for 3.5 s and recovered. At its next freeze, a range waited about 7 s for it, where a second is promised.

## Cause
The probe that had waited out the freeze was taken for the round trip.

## Fix
The round trip is the quicker of the last two probes.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestOneFreezeDoesNotLengthenTheWaitForTheNext`.
