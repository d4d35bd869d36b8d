# A collector on a radio rested for longer than an attempt lasts

Status: fixed.

## Found by
A model that traced the refusals of `slow-radio` at 1,000, on seed 39101.

## How it showed
A popular feeder of 64 was refused for 10 s in a calm fleet, 14 times in a run, to clients that repeat attempts of 3 s.

## Cause
A collector began a round of calls only when three times their sending time had passed since the last, which is 2.7 s at 128 kbit/s. Its answer then came just after the attempt had ended, and the next attempt needs newer word.

## Fix
The round begins in time for the first waiter that needs it, as long as the calls take at most two thirds of the link. In the test, 99 of 480 attempts were refused before, and 2 after.

## Cost
While a crowd lasts, a collector on a narrow link calls up to twice as often.

## Tried in vain
Nothing.

## Test
`TestACrowdOnRadiosListsALargeFeederWithinAnAttempt`.
