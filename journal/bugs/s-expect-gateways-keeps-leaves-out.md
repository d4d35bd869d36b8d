# `expect_gateways` that counted leaves kept every leaf out

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
With the fleet's true size, all answers were marked and no leaf joined.

## Cause
Only members are counted against it, and nothing said so.

## Fix
The flag's help and the manual say to count members. A leaf that waits for this reason warns `partitioned`.

## Cost
None.

## Tried in vain
Taking the listed leaves off the number is not safe. 20 with 12 leaves may also mean 20 members, whose partition would then lose its mark.

## Test
The warning is in `TestLeavesJoinAgainAfterABlackoutThatLeavesMostMembersDark`.
