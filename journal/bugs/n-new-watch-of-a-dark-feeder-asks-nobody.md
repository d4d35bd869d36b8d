# A new watch of a dark feeder was synced without a gateway that had returned

Status: fixed.

## Found by
A model testing the core on real agents.

## How it showed
At a center with a standing picture, after a fade, a lookup found a feeder's first returning gateway. A watch that was opened next said `synced` with an empty list, for 5 of 5 feeders.

## Cause
A new watch of a watched range asks only its known members, whose answers would name a joiner. A dark feeder has none.

## Fix
Such a range is searched.

## Cost
One search for each such watch.

## Tried in vain
Nothing.

## Test
`TestANewWatchOfADarkFeederListsOneThatAnOlderWatchHasYetToHearOf`.
