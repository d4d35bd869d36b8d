# A small fleet was marked with a fifth of it stopped

Status: fixed.

## Found by
A model that tested the clients on real agents, in 5 runs of 5.

## How it showed
Four of 20 gateways stopped. The center, at the end of the line, counted 11 of the other 16. It marked its answers for 26 s, and stored two gaps.

## Cause
The count went by bits alone. In a whole fleet of 20 it ran from 14 to 28, so the remembered size could be far too high, and the later count too low.

## Fix
A roster of up to 256 ids now [takes part in the count](../counting-the-fleet.md#with-the-roster). A whole fleet of that size is counted exactly.

## Test
`TestNoFifthOfASmallFleetMarksTheRestByStopping` and `TestAWholeFleetWithAShortRosterIsCountedExactly`.
