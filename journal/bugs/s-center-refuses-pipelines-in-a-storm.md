# A center refused pipelining clients in a storm

Status: fixed.

## Found by
A model that timed a center under field load ([its notes](../center-speed.md#under-load)).

## How it showed
With 20,000 requests a second on 1,000 connections, 38 to 43% were refused through a storm.

## Cause
Each connection soon waits 3 s for the verdict on a dead id. The answers behind that were ready, but each kept the memory of a question under way, and a range its goroutine too. So a center had room for about 12,000 of them.

Once that was mended, real agents still refused 5 to 7%. The 2,000 ranges that waited for verdicts used up the memory for questions. And each lag of just over 50 ms had all requests refused for as long again, several times over.

## Fix
An answer that only waits for its turn is parked. It keeps no goroutine, and is charged its real size to 112 MiB of its own. That takes 60,000 of the field's mix.

The memory for questions now holds a quarter of the load for 3 s. A lag has requests refused only from 120 ms, and a center keeps back three times its lag of a request's time, in place of a third of it.
[The notes](../center-speed.md#in-a-storm) have each change's gain, and what is still refused for want of CPU.

## Cost
A center's clients may hold 112 MiB more, and its waiting questions 180 MiB in place of 96.

## Tried in vain
Nothing.

## Test
`TestACenterKeepsThreeSecondsOfItsLoadBehindDeadIDs`. Before, 12,351 were taken. `TestACenterHasRoomForAQuarterOfItsLoadToWaitThreeSecondsForVerdicts` and `TestAHiccupCostsACentersClientsNoRefusalAndLeavesThemTimeForAVerdict` failed before too.
