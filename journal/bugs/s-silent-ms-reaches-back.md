# `silent_ms` reached back past an answer

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
A gateway started, was found, and crashed half a second later. The next denial counted its silence from an earlier run: 2 of 149 and 13 of 200 real denials, by up to 6.5 s. In the simulator it was up to ten minutes.

## Cause
A run answers lookups before any neighbor has taken it in, and the denier went by its last loss of a neighbor.

## Fix
Any call of a gateway that is not acknowledged starts the count again, as a loss does. And a run with no neighbor gives its word only after a round and a half, by which time its first calls have left.

## Cost
A query that comes in a run's first 0.15 s is answered only at its next try.

## Tried in vain
The first half alone left 10 of 18 wrong: runs of under 0.2 s were found before their first calls had left. Keeping silent for three rounds let a crash loop with runs of 0.2 s hold up its feeder. Keeping silent only until its first datagram left 6 wrong.

## What is left
If that call is lost, or the run remembers no peer, the denier still does not know of it. Nor may it in a fleet of over 32, where only six peers are called before the first echo. On a lossy link the count can also begin at a lost probe, about a second before the gateway's last answer to another.

## Test
`TestTheSilenceOfAGatewayBeginsAfterItsLastBriefRun`, which failed before the fix.
