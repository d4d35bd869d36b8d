# Junk pointers marked their holder until they had been given up

Status: fixed.

## Found by
A model that ran `TestJunkPassesForWordOfASilentSeedOnlyForAMoment` on other seeds.

## How it showed
In 3 fleets of 100, a gateway was still marked `partitioned` 10 s after junk.

## Cause
Its junk neighbors seemed to have told of a silent seed. The audit asked them again, but they never answer.

## Fix
That word has a check, like a vote. The audit's probes are gone.

## Cost
A few bytes for each neighbor.

## Test
That test, with two more fleets that failed.
