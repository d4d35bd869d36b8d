# A district that was cut off, and got one link back, stayed denied

Status: fixed. 0.5.0 and 0.6.0 have it too.

## Found by
A model checking its record of real agents against the promises.

## How it showed
12 of 36 were cut off for 30 s, and then one pair reached across again. From 35 s later, 11 to 27% of the large side's requests about the district were denied, with no mark.

## Cause
During the cut each side had given the other up. A [tie](r129-tied-district-is-denied.md) covers only the losses of the last 15 s, and repair through one pair does not bring all back.

## Fix
The audits note when a gateway was cut off. If a tie is proved long after that, it dates the block by the cut, and so denies none of the far side. It also [has itself vetoed there](n-joiner-behind-a-tie-is-denied.md), as a joiner does.
Of 21 simulated fleets, cut for 10, 20 or 90 s, 15 denied, and now none does. On real agents, none of 180 late requests was denied.

A second model found two gaps in that: a district that starts 3 to 10 s before its link, and one with empty disks. So a gateway that has not had its fleet in this run, or whose seeds are silent, counts as long cut off. One that was placed up to 15 s before the tie vetoes itself too, and a joiner is taken to know no losses. Three real runs then denied nobody.

A gateway that was already behind one tie took the word of a second for the first, and widened that only to the date of its cut. The audits can put that date 15 s early, so its losses were denied in 2 of 11 fleets. A tie that resumes after a cut now covers all losses until then.

## Cost
Each gateway of the district sends each way a small datagram every 1.5 s. After a long cut the district has forgotten its losses, and so [refuses the dead](n-rollout-beside-a-tie-refuses-the-dead.md) whose addresses it lacks.
One field link carries the renewals of about 1,000, so a larger side sends none. It is then denied as before, if only a few links reach it: see [busy bridges](k36-bridge-denies-healthy-gateways.md).

## Tried in vain
Dating the cut by the mark. An idle gateway that reaches a third of its fleet begins none.

## Test
`TestADistrictThatGetsOneLinkBackIsNotDenied`, `TestATieThatResumesAfterACutCoversAllItsLosses` and `TestADistrictThatStartsBeforeItsLinkIsNotDenied`.
