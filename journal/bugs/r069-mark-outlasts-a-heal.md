# The mark outlasts a heal for as long as deaths go on

Status: open.

## Found by
A model that extended [the independent check](../independent-check-features.md).

## How it showed
One answer in twenty was still marked `partitioned` up to 21 s after a heal. No answer was wrong.

## Cause
The mark ends once repair has rested for about 3 s, and a death nearby each second leaves it no rest.

## Tried, and not merged
With [a patch](r069-deaths-stir-no-mark.patch), from about 6 s after the heal, unrest no longer counts if a few deaths explain it: the count is back, over two thirds of the neighbors answer, and the gateway has lately met nobody whom it would have denied.
The test's marked answers went from over 100 to 10. The rest are not traced. It kills a fifth of the fleet, which some counts may take for the cut's return.

But `TestAWatchFollowsAFeederBehindOnePair` then failed on one of its three seeds, and passed on a later base. It was not traced. Behind a tie, blocked neighbors look like a few deaths, and vetoes rest on the mark. A mark that ends too soon is the worse bug.
Leaving out the need for a lost neighbor left 40 marked answers over eight seeds, against 53.

## Test
`TestNoAnswerIsMarkedLongAfterAHealWhileDeathsGoOn` is marked to fail.
