# The mark ended after a day of a partition

Status: fixed.

## Found by
A model that reviewed the code and the manual.

## How it showed
After 24 hours of running, the small side of a partition took itself for the whole fleet, and denied the rest with no mark. That breaks P8.

## Cause
By design. Time was the only way for a fleet that had really shrunk to lose its mark.

## Fix
A day lowers the remembered size only if three fifths of it are still counted, so that no mark depends on it. Otherwise the operator's word does: `expect_gateways`, or retiring the missing (`census/retired.go`).

While the roster still has the missing, the size counts as its ids less the retired. That needs no memory, so a gateway that was off during the retirements gets there too. The ids of the missing expire after a week or two. From then on, only retirements that are new to the gateway count, or years of old ones would end the mark at a restart.

A vote that was withdrawn as the size fell to 16 or less was not told to the neighbors, and three of eight stayed marked. It is now.

## Cost
A fleet that has shrunk by over two fifths stays marked until somebody acts. A gateway that was off from before the retirements until the ids had expired may miss them, and needs `expect_gateways`.

## What is left
The mark for silent seeds still ends after a day. Such a gateway has never known a fleet, so that is part of [the limit for new sites](r023-site-without-its-fleet-is-unmarked.md).

## Tried in vain
On paper: stopping the roster's generations during a cut. After the heal, the small side would have brought expired ids back.

## Test
`TestTheMarkOutlastsAnyTimeAndEndsWhenTheMissingAreRetired`, which failed before the fix. Five older tests demanded the end after a day. Four now demand the opposite, or the same for a smaller loss. The new test replaces the fifth.
