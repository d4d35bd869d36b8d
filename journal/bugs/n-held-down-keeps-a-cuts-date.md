# After a heal, a held down lost its mark and kept the cut's date

Status: fixed.

## Found by
A model testing the watches on real agents.

## How it showed
A gateway beyond a cut died 3 s before the heal, and was off for 30 s. With `down_after=60s` it got an unmarked `down`, dated 39 s before its death.

## Cause
The heal's list took the mark off, and left the date and the delay of the cut.

## Fix
That list dates a silence of the cut anew, between the cut and the heal, and begins its delay again. A goodbye keeps both.

## Cost
The alarm for a gateway that died early in a cut comes a whole delay after the heal, unless the marked one has come before.

## Test
`TestASilenceBeyondACutIsHeldFromTheHeal`.
