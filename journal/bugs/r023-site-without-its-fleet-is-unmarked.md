# A new site that lacks its fleet can deny it with no mark

Status: limit. What is left is a site that has, or grows to, over 16 gateways, and whose tie has reached one of its seeds.

## Found by
A model that tried earlier leads on real agents.

## How it showed
A marked site of 5 restarted after its tie had died and been taken out of the seeds. All 5 then denied the fleet with no mark.

## Cause
Word of the tie's silent seed was only in memory. It also ended once the site had doubled, which was taken for a merge.

## Fix
The word is saved in the file `tie`, and ends only by the tie's own word, or by that of a gateway that has counted its fleet.

A tie that has reached one of its seeds marks only the gateways within two hops, in a site of up to 16.

A fleet that is heard one way was forgotten 90 s after each call, though its tie knocks once in 0.2 s for each of its gateways. It is now remembered for four such periods.

## Two runs that cannot be told apart
Twenty new gateways start, together or by degrees. Each reaches one seed among them, and some have a second seed that never answers. In run A the fleet runs behind that one. In run B it is off, and the twenty are the fleet.
They receive the same datagrams, so a mark in A is a false one in B, for a day.

## Cost
One small file, while the site is apart. A site that really is the whole fleet, and whose tie is gone for good, stays marked for a day or until `expect_gateways` is set. Neither a restart nor growth to under 17 clears that any more. A model testing this fix showed it on a fleet of 11 whose founder had a mistyped seed, and was taken away. The two cases have the same datagrams, and a denial with no mark is the worse error.

If a large fleet that was heard one way is switched off, its ids stay marked for 0.8 s for each of its gateways, and 18 hours at most.

## Tried in vain
[Lifting the bound of 16](k04-fleets-whose-only-tie-is-blocked.md) marks healthy fleets for a day.

With [a patch](../patches/r023-tie-marks-at-any-size.patch), a gateway that has been a small site's tie for 45 s gives the word that holds at any size and distance. A site that grew from 4 to 20 then kept its mark.
But a model that tested it on real agents had two healthy fleets, of 26 and 30, stay marked at every gateway. One lacked a third of one gateway's seeds. In the other, the founder with a late seed had been stopped. That is run B above, so the patch was taken out.

## Checked by a second reader, a model

The proof holds at any size and distance, so each bound only chooses which run is answered wrongly. A router's error does not part them, since a firewall can drop or refuse as a missing machine does.
A weaker mark for "a seed is silent" would be true in both. But programs that follow the manual would ignore it, or would exit 3 for a day in a healthy fleet. Only `expect_gateways` tells. It happens in every such run.

## Test
`census/tie_test.go`, and `TestALargeFleetThatIsHeardOneWayStaysMarkedBetweenItsCalls`. `TestASiteThatStartsLargeIsMarkedForItsTie` and `TestASiteThatOutgrowsTheWordOfItsTieStaysMarked` are marked to fail.
