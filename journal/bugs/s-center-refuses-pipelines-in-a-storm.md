# A center refused pipelining clients in a storm

Status: fixed.

## Found by
A model that timed a center under field load ([its notes](../center-speed.md#under-load)).

## How it showed
With 20,000 requests a second on 1,000 connections, 38 to 43% were refused through a storm.

## Cause
Each connection soon waits 3 s for the verdict on a dead id. The answers behind that were ready, but each kept the memory of a question under way, and a range its goroutine too. So a center had room for about 12,000 of them.

## Fix
An answer that only waits for its turn is parked. It keeps no goroutine, and is charged its real size to 112 MiB of its own. That takes 60,000 of the field's mix.

## Cost
A center's clients may hold 112 MiB more.

## Tried in vain
Nothing.

## Test
`TestACenterKeepsThreeSecondsOfItsLoadBehindDeadIDs`. Before, 12,351 were taken. The storm on real agents was not timed again, as no quiet cores were free.
