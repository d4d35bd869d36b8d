# A retirement in a cut's first seconds outlasts the gateway's last run

Status: fixed. Witnesses that run 0.6.1 save no more than they did, as `docs/upgrading.md` says.

## Found by
A second reader, a model, who checked [the proof for a run that no disk has](r001-run-that-no-disk-has.md).

## How it showed
In simulation, on the real recorder. A site was cut off, and one of its gateways was retired 5 or 6 s later. The site lost power 2 s after that, and all of it but that gateway returned. It stayed retired. From 8 s on it was listed.
Witnesses that run 0.6.1 raise none of the doubts, so there a later retirement can stand too.

## Cause
By reading: the site has not yet saved that it is cut off. The center is on the large side, and so does not say since when it has missed the gateway.

## Fix
A site misses the fleet as soon as the fleet misses the site, and a suspicion comes seconds before a denial. So a gateway saves its sightings at once when three neighbors, or half of them, are suspects while others answer. It says that the next save is due in 12 s, which is all that the doubt for a small side needs. If it was no cut, that next save takes the doubt back.

## Cost
Two more saves for each storm near a gateway. A witness that lost power between those two [undid a good retirement](n-storm-casts-doubt-on-a-retirement.md), until it learned to ask.

## Tried in vain
On paper: any center could say since when it has missed a gateway that it retires within seconds. But the site's last save may be hours old, so any unended sighting would have to count. If a feeder died and was retired at once, the first of it to return would then undo the rest.

## Test
`TestARunInASiteThatLosesPowerInACutsFirstSecondsIsListed` in lab/run/recorded retires the gateway as soon as it is dark, which is 4 to 8 s into the cut, and cuts the power 0.1 s later.
