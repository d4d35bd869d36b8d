# `--retired` gave a part with exit 0

Status: fixed.

## Found by
A model that tested the operator's tools saw 855 of 3,000 once. Reading found this cause, which may not have been that one's.

## How it showed
In simulation. While an agent on a slow link fetched a decision about 20,000, it vouched for a part of them for 34 s.

## Cause
One comparison in a run was enough for good.

## Fix
The list waits up to 3 s for a fetch that is under way, and then says `unfetched`.

## Cost
That wait, while a decision spreads.

## Test
`TestAnAgentThatIsFetchingDoesNotVouchForItsRetirements` in lab/run/recorded.
