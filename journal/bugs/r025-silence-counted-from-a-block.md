# `silent_ms` counted from the start of a block

Status: fixed.

## Found by
A model that checked the record of real agents.

## How it showed
It said 10 s for 2, of a gateway behind a block. In the simulator, 5 of 60 blocked districts gave over a second too much, and one 13 s for 2.

## Cause
The denier had lost the gateway when the block began. Vetoes held its denial back while the gateway ran, but its count went on.

## Fix
The count begins no sooner than the end of the last veto that rested on proof of a block.

## Cost
Near a block, `silent_ms` stays near zero, even for a gateway that has long been dead.

## Tried in vain
Nothing.

## Test
`TestSilenceIsNotCountedFromTheStartOfABlock`.
