# The mark outlasts a heal for as long as deaths go on

Status: open.

## Found by
A model that extended [the independent check](../independent-check-features.md).

## How it showed
One answer in twenty was still marked `partitioned` up to 21 s after a heal. No answer was wrong.

## Cause
By reading: the mark ends once repair has rested for about 3 s, and a death nearby each second leaves it no rest.

## Fix
There was no time for an attempt. It must tell the repair of a death from that of the heal, or the mark would end too soon (P8).

## Test
`TestNoAnswerIsMarkedLongAfterAHealWhileDeathsGoOn` is marked to fail.
