# The mark outlasted a heal for as long as deaths went on

Status: fixed.

## Found by
A model that extended [the independent check](../independent-check-features.md).

## How it showed
One answer in twenty was still marked `partitioned` up to 21 s after a heal. No answer was wrong.

## Cause
The mark ends once repair has rested for about 3 s, and a death nearby each second leaves it no rest. Those deaths could also take the count under three quarters again, which passed for a heal that was not complete.

## Fix
From about 6 s after the count has come back, unrest no longer counts at a gateway that has its place: it holds a tenure, misses under a third of its neighbors, needs no relay, and knows of no tie.
To meet a gateway that it would have denied ends its tenure, so a late part of the heal brings the mark back. From then on, only a count under half begins a new mark.

## Result
The test had over 100 marked answers. It has none on nine seeds of ten, and one on the tenth, which was not traced.
With 15 of 100 gateways on round trips of 0.7 to 2.9 s, a quarter of the small side's answers are still marked after 12 s. Those gateways are met late, so the heal is not over.

## Tried in vain
Asking that a neighbor has been lost, as a first patch did, and taking any relayed path for a block, each left 7 or 8 marked answers on some seeds. A lost datagram can leave such a path.

## Test
`TestNoAnswerIsMarkedLongAfterAHealWhileDeathsGoOn`.
