# Of two retirements, the merge kept the one that a sighting could end

Status: fixed.

## Found by
[The search](../recorder.md#the-searches-of-the-keeper), on seeds 321767 and 321835.

## How it showed
In simulation. A center beyond a cut retires a gateway, while that runs or just after it has died. The center on its own side does so later, which is confirmed. A blackout leaves the two with no order, and a wrong clock gives the first the later date.
After the heal the gateway is listed again, in one of the two runs without `order_unknown`.

## Cause
The register has one entry for an id, so the merge keeps one of the two. It kept the first. The witnesses then held their sightings against that one, though they had seen a later retirement.

## Fix
A sighting that a retirement has surely followed is *spent*, and ends no other. A witness saves that at once.

## Tried in vain
Dropping such a sighting. Its witness could then no longer [tell another of that run's end](n-storm-casts-doubt-on-a-retirement.md).
Leaving unended sightings unspent. Seed 321835 still failed, since the gateway had lost power with its witnesses.

## Test
`TestSeedsThatHaveFailed` in lab/run/recorded.
