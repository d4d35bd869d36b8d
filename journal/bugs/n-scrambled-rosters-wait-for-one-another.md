# After junk, rosters waited 30 s for a whole one that nobody had

Status: fixed.

## Found by
`TestScrambledRostersAllHaveEveryRunningGatewaySoon`, when a new field changed its draws. The earlier code failed 1 seed of 600 too.

## Cause
Each roster had lost its content, and remembered a trusted neighbor. It waited 30 s to pull from that before it built itself anew.

## Fix
It waits 15 s, counted from the last trusted digest. All of 2,000 seeds pass.

## Test
That test, which now plays 200 seeds and not 50.
