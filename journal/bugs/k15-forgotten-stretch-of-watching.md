# A stretch of watching was forgotten without notice

Status: fixed.

## Found by

A model reviewing tests that had been loosened.

## How it showed

The random play failed at seeds 13, 286 and 32127 once `checkGaps` was as strict as before a84c513.

## Cause

A stretch whose end was not yet stored at a crash was joined with the gaps around it. A single gap with no start was then left out.

## Fix

A stretch is kept however short it is. And since a crash may come before anything is stored, `gaps` always says where the record begins.

## Cost

A first watch now has one gap, with no `from`.

## Test

`checkGaps` is strict again. `TestAShortStretchOfWatchingIsNotForgotten` in runtime/ledger.
