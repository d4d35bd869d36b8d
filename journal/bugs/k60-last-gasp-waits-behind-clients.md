# A last gasp waited behind HTTP clients

Status: fixed.

## Found by
A model testing the core.

## How it showed
With 1,500 connections reading `/metrics`, the goodbye came 170 to 392 ms after `SIGPWR`, where 100 are promised.

## Cause
Go runs goroutines in the order in which they became ready. The signal's goroutine queued behind some 70 handlers, each of a few milliseconds. The socket and alarms were served out of turn, but nothing else was.

## Fix
`door.Turnstile`: after 5 ms of work for clients, HTTP or DNS, further work is parked until every other goroutine that was ready has run. That serves signals, saves and timers alike.

## Cost
One clock reading for each piece of a client's work, and one yield in 5 ms.

## Tried in vain
Reading the signal from a descriptor would need it blocked in every thread, which Go does not offer. It was not built.

## Test
`TestWhatIsReadyWaitsBehindFewClients`.
