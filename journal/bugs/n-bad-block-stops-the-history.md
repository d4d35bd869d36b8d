# One block that could not be read stopped the whole history

Status: fixed.

## Found by
A model reading the history's code.

## How it showed
With one read of the file made to fail, a real agent served no events, and stored no new ones, for as long as that lasted.

## Cause
Each start reads the whole file first. Wrong bytes counted as damage, but an error ended the reading.

## Fix
Once such errors have lasted 10 s, the file is copied, with zeros for the blocks that cannot be read. Those count as damage, and get a gap.

## Cost
Room for the copy. The old file is kept, as `history-*.damaged`.

## Tried in vain
Nothing.

## Test
`TestABadBlockCostsOnlyItsOwnEvents` in runtime/store.
