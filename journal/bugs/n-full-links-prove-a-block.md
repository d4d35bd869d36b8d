# The full links of a narrow feeder proved a block that was not there

Status: fixed.

## Found by
A model that traced the independent check's phase of mixed links in the simulator.

## How it showed
After a storm beside a jammed feeder, vetoes named the dead for over 10 s, and origins repeated their last calls until their attempts ran out (P9).

## Cause
A full link loses most direct tries, so its neighbors pleaded. A weak gateway takes three separate pleas for proof of a block.

## Fix
A neighbor that is heard directly is not pleaded for, if it says that its narrow link is full. Seven seeds at 300 then had 75 late requests, against about 150. Going by the gateway's own link too gave 68, and was dropped, since a block of one direction could pass for it.

## Cost
A block of one direction is harder to prove between such a pair. With a narrow district blocked one way, the same 7 seeds of 14 denied a member with that wider rule and without it: see [the weak pair](n-weak-pair-is-proved-too-late.md).

## Tried in vain
Beginning the last calls with the retry, from the addresses of the last attempt, changed nothing.

## Test
`TestAFullLinkThatIsHeardDirectlyProvesNoBlock`.
