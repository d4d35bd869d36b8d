# Silent leaves kept a stream from naming the survivors

Status: fixed.

## Found by
A model that tested real agents at their limits.

## How it showed
With 400 of a district's 1,000 leaves dead, a stream named none of the rest in 10 s.

## Cause
A request asks about 256 leaves at a time, and a silent one kept its place until its lease lapsed.

## Fix
A leaf gives up its place at a host's first word. Silent ones are asked again through a window of their own.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAStreamNamesTheSurvivorsBehindManySilentLeaves`.
