# A browser's EventSource gave up on an agent at a limit

Status: fixed.

## Found by
A model reading the API.

## How it showed
By reading: the standard has an EventSource close for good on any status but 200, so one that reconnected to a full agent stayed closed.

## Cause
A refused watch got 503.

## Fix
A request with the two headers of an EventSource gets 200 and a stream of one `error` event, from the door as from the gateway. Other clients still get 503.

## Cost
The door parses such a request in order to refuse it.

## Test
`TestAnEventSourceThatIsRefusedCanReconnect`, which uses no browser.
