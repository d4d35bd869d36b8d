# Junk marked a gateway long after it was planted

Status: fixed. It came with [the mark that sticks](n-site-loses-its-mark-with-its-tie.md), and was in no release.

## Found by
The model that mended the watches, in a test of junk.

## How it showed
In 24 of 40 simulated fleets of 64, some gateway said that its seeds were silent between 30 and 50 s after all were scrambled.

## Cause
Junk in the time until which a newcomer's word holds was not cut short. It passed for such word once it was 15 s away.

## Fix
That time is never more than 15 s ahead. No fleet of the 40 then showed it.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestJunkPassesForWordOfASilentSeedOnlyForAMoment` in protocol/census.
