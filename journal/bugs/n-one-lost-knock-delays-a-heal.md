# One lost knock took a heal past its bound

Status: fixed.

## Found by
A model that played `TestAHealGoesOnAsSoonAsTheKeyHasCome` on other seeds.

## How it showed
That test's first failures ended with [the fix for relayed knocks](n-relayed-knock-takes-a-turn.md): it passed 16 other seeds of 16. But in 200 runs of a like scene with no keys, one heal took 97 s (P2).

## Cause
A small site knocked on each lost peer once in 2.5 s for each of them, up to 90 s apart. If only one could answer, that left no time for a lost datagram.

## Fix
A gateway that is cut off, and has lost more neighbors than it has, knocks on each [every 10 to 20 s](n-second-district-back-by-one-link.md).

## Cost
At most 2.4 knocks a second while it is cut off, against 0.7.

## Test
`TestASiteThatIsCutOffHasTimeForALostKnockWithinTheBoundOnRepair`.
