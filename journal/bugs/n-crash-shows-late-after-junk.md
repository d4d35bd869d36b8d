# After junk, a crash can take too long to show

Status: open. It is part of the price of [the longer verdict](n-carrier-loss-outlasts-a-verdict.md).

## Found by
The tests `TestWatchesRecoverFromJunkEverywhere` and `TestScramblingEveryRosterBreaksNoPromiseAfter30Seconds`.

## How it showed
45 s after junk in a fleet of 40, a watch saw a crash after 3.4 to 8.6 s, and after more than its test's 5 s in 4 of 24 seeds. 30 s after junk, a storm had a feeder refused for 10 s in 2 of 30 seeds (8 and 29).

## Cause
A verdict takes 3 s, and up to a second passes before the first try. In the two seeds, a few neighbors still had a round trip from the junk, which others pass on as word of a slow witness.

## Fix
In part. A round trip has a checksum, and is measured again if that fails. The watch is then late in 1 seed of 24. The storm still had a refusal in 3 seeds of 30 (7, 8 and 13).

## Cost
None.

## Tried in vain
[Taking the word back](n-word-of-a-slow-witness-stays.md) mends only the word that has lost its cause. Not counting a relayed path to a stranger that has been silent for 15 s gave 2 of 24 and 2 of 30, which is no clear gain.

## Test
`TestACrashSoonAfterJunkShowsInTime`, which is expected to fail in a few of its 24 seeds.
