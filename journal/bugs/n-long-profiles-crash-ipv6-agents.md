# One range with profiles crashed a feeder's agents on IPv6

Status: fixed.

## Found by
A model testing the core on real agents.

## How it showed
With profiles of 247 bytes or more, `range --profile` made 4 of a feeder's 6 agents panic. Release 0.5.0 did not.

## Cause
Beside such a profile, a report has no room for any other member's address. The list was shortened two at a time, also when one was left.

## Fix
It is shortened by what is left.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestFeedersWithTheLongestProfilesAndAddressesAreListed`.
