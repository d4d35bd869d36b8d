# A retirement that had timed out was made later, and hid a new outage

Status: fixed.

## Found by
A model testing the watches and lists on real agents.

## How it showed
A center was paused. `outage --retire FEEDER --yes` gave up after 10 s. Another gateway of that feeder then died. The center woke, and retired both. Such a request also overruled a later decision that another center had confirmed.

## Cause
The request waited in the socket, and nothing asked whether its caller was still there.

## Fix
A retirement or undoing is dropped if its connection is closed. For a range, the agent first gives a hang-up time to arrive.

## Cost
250 ms for a range. A client that shuts its sending side, as `nc -N` does, looks like one that has gone, and gets a retry. A request that the network has delayed is still made if its hang-up comes later than that. Behind a proxy, that must pass the hang-up on, as nginx does by default.

## Tried in vain
Nothing.

## Test
`TestAChangeWhoseCallerHasGoneIsNotMade` in ways/api.
