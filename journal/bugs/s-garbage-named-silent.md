# Ids that never ran were named as `silent`

Status: fixed.

## Found by
The check from outside, run by a model.

## How it showed
Two ids were named in 15 answers, with no address, 280 to 610 s after garbage had been planted.

## Cause
By reading. Gateways knock on lost peers for ever, garbage too. The one that speaks and the origin each leave out those that their roster lacks, but a roster that is not trusted yet lacks nobody.

## Fix
An origin names a lost peer only if its roster has the id, or somebody has heard it at an address.

## Cost
An origin with no roster leaves out the dead whom nobody has heard. The list was never promised to be whole.

## Tried in vain
A simulated fleet with garbage, whose origins and members restarted with empty rosters, did not show it. So this is a way by which it can happen, and not proved to be the one that the check saw.

## Test
`TestAnIDThatNobodyHasHeardIsNotNamedAsSilent`, which failed before the fix.
