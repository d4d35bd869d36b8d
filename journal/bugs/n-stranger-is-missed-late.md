# A district behind a tie was denied by gateways that had never held it

Status: fixed.

## Found by
A second reader, a model, by chance: seed 9402 of the shape `ties`, in mode `garbage`.

## How it showed
One pair connects three blocked gateways. Its far end is blocked one way, and its near end has 64 kbit/s. Running gateways of the district were denied from 26 to 80 s into the block, while the tie stood. That was so in 15 replays of 16, and in 8 of 8 on 0.6.1.

## Cause
A tie explained the loss of a gateway that had never been a neighbor only if that came within 15 s of the block's start. But repair crosses a narrow pair slowly. It brings a hidden gateway into a view at any time, and takes it out again. Its loss was then too late for the tie, and it was denied about 3 s later.

## Fix
That exception is deleted. Only a direct echo since the block began shows that a gateway is on this side.

| Build | Replays that deny |
|---|---|
| Before | 15 of 16 |
| Dating such a loss by when it was first missed ([patch](../patches/tie-by-first-miss.patch)) | 6 of 20 |
| With no exception | 1 of 20, in [the block's first 10 s](n-weak-pair-is-proved-too-late.md) |

## Cost
A dead stranger beside a tie may wait for an inquest. The scoreboard's seed 1 shows no such cost: `ties`, `bridges` and `walls` refuse in 6, 5 and 31 runs, as before. No other seed was played.

## Tried in vain
The patch above. It missed those that first came into a view late.

## Test
`TestATieHidesAStrangerHoweverLateItIsMissed`, and the case `rare/district-is-missed-late-by-strangers`.
