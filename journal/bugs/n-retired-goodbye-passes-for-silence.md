# After a broken stream, a retired gateway's goodbye was called silent

Status: fixed.

## Found by
A model testing the watches on real agents.

## How it showed
A gateway stopped cleanly and was retired while a client's stream was broken. The client's watch gave it as `silent`.

## Cause
The client [looked for missed goodbyes](n-reconnected-watch-calls-goodbyes-silent.md) only in the outage list, which a retired gateway has left.

## Fix
It asks the list of the retired for those that are not dark.

## Cost
The `synced` after such a break can wait for one more request, of up to 0.7 s and four round trips.

## Tried in vain
Nothing.

## Test
`TestAGoodbyeDuringABreakOfTheStreamOutlastsARetirement`.
