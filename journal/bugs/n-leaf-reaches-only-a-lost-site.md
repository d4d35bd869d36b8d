# A leaf that reaches only a site that is gone is denied

Status: limit. It lies outside L2, whose leaf can reach both sites.

## Found by
The model of [the design](../leaves.md), in 26 runs of 120.

## How it showed
Site 1 is off, or cut from the fleet. A running leaf then loses its way to site 0, and is `not_found` with no mark.

## Cause
In both of these runs, site 1 is gone from time 0, and site 0 has long listened.

- **Run A:** Leaf x dies at time t.
- **Run B:** It runs on, and from t nothing passes between it and site 0, which still hears all other leaves.

A leaf speaks only to hosts, so every member and every host of site 0 receives the same in both, for ever.
In A, L3 demands a denial, and L4 forbids a mark, since only one site was lost. So B gets the same unmarked denial.

One variant ends in the same two runs: x loses site 0 first, and site 1 goes before x's next keep-alive is due and has failed. Nobody has known of the loss by then.

## Fix
None for those. A leaf that loses a site tells the other, which passes that on, and its denial is then marked. The members [keep that word too](n-new-disk-forgets-a-lost-site.md), for a host that restarts.

## Cost
While leaves lose or regain a site, the list of hosts changes.

## Tried in vain
Nothing.

## Checked by a second reader, a model

The proof holds. A call from a host is lost in both runs, and a carrier need send no error. To mark every denial while a site is missing would be true in both, but L4 forbids it.
That reader found that a restart with the disk kept was no limit.

Another reader checked two variants that were written out later. The one above holds. The other, a host that restarts with an empty or old disk, [was a bug](n-new-disk-forgets-a-lost-site.md).
The runs must look alike for the K + 220 s that L3 allows a leaf which has lost a site. A shorter loss of the second site is denied too, from 15 s on. No promise covers that, since L2 allows a fade of 5 s.

## Test
`TestOnlyALeafThatLosesASiteAfterTheOtherHasFailedIsDenied` holds the rate, and `TestASiteThatRestartsStillKnowsWhichLeavesHadLostIt` the fix. The checker counts these denials as `leaf_on_one_site`.
