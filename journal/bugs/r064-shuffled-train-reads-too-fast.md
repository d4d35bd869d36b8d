# A narrow link that reorders datagrams is measured too fast

Status: open.

## Found by
The model that built [the check's own network](../checks-own-network.md).

## How it showed
A real agent on 64 kbit/s took its link for 178, and jammed for 10 s in a calm fleet.

## Cause
A train is read by its dropped tail, and by the delay of each car. If it is shuffled before the queue, any of its cars are dropped, and that looks like weather.

## Fix
There was no time for an attempt. A downlink that is full now [shows its rate by its arrivals](n-feeder-that-narrows-jams.md), in any order, but that has not been tried behind such a router. `--link-kbit` avoids it.

## Test
`TestATrainThatIsShuffledBeforeANarrowLinkShowsItsRate` is marked to fail. It shows the reading, and not the jam.
