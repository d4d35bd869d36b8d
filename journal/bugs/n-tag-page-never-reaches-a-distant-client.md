# A page with a tag never reached a distant client

Status: fixed.

## Found by
A model testing the fixes of the clients.

## How it showed
With an agent on 64 kbit/s and 600 ms from its client, `range --tag` of 220 gateways exited 3 every time, even with a healthy agent beside it.

## Cause
Such a page used all its time, and the client keeps back only 300 ms for the handshakes and the way.

## Fix
A page that has begun ends after two thirds of its time, but not before 3 s. For shorter timeouts, the client gives the agent only the time that is left after the handshakes, less a round trip.

## Cost
Slow links need more pages. The same range from a near client took 25 to 35 s, up from 16 to 19 s. Behind a tunnel the client cannot see the round trip, and must be given over 3 s.

## Tried in vain
Ending after half the time: the same range took 37 to 49 s. Taking the round trip from dials alone: a model testing the fix found that one slow dial halved every later timeout.

## Test
`TestAPageThatHasBegunLeavesTimeForItsWay`, `TestAnAnswerThatTakesAllItsTimeReachesADistantClient`, `TestOneSlowDialShortensNoLaterRequest`.
