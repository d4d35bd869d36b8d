# A new site that lacks its fleet can deny it with no mark

Status: open. A restart or a doubling no longer loses the mark.

## Found by
A model that tried earlier leads on real agents.

## How it showed
A marked site of 5 restarted after its tie had died and been taken out of the seeds. All 5 then denied the fleet with no mark.

## Cause
Word of the tie's silent seed was only in memory. It also ended once the site had doubled, which was taken for a merge.

## Fix
The word is saved in the file `tie`, and ends only by the tie's own word, or by that of a gateway that has counted its fleet.

What is left: a tie that has reached one of its seeds marks only the gateways within two hops, in a site of up to 16. A larger site is marked only if the tie has reached none.

## Cost
One small file, while the site is apart. A site that really is the whole fleet, and whose tie is gone for good, stays marked for a day or until `expect_gateways` is set. Neither a restart nor growth to under 17 clears that any more. A model testing this fix showed it on a fleet of 11 whose founder had a mistyped seed, and was taken away. The two cases have the same datagrams, and a denial with no mark is the worse error.

## Tried in vain
[Lifting the bound of 16](k04-fleets-whose-only-tie-is-blocked.md) marks healthy fleets for a day. Not tried: passing the word on beyond two hops within the bound, which needs a turn number so that it can be taken back.

## Test
`census/tie_test.go`. `TestASiteThatOutgrowsTheWordOfItsTieStaysMarked` is marked to fail.
