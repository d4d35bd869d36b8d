# A retirement that had timed out was made later, and hid a new outage

Status: fixed.

## Found by
A model testing the watches and lists on real agents.

## How it showed
A center was paused. `outage --retire FEEDER --yes` gave up after 10 s. Another gateway of that feeder then died. The center woke, and retired both. Such a request also overruled a later decision that another center had confirmed.

## Cause
The request waited in the socket, and nothing asked whether its caller was still there.

## Fix
A retirement or undoing is dropped if its connection is closed. The agent first gives a hang-up time to arrive.
A client that shuts only its sending side, as `nc -N` does, looks the same until it is sent something. The first fix refused it. Now it is sent `HTTP/1.`, which begins any answer, a byte at a time. One that has gone resets that, through a tunnel too.

## Cost
250 ms for a range, 2 ms for one id, and 1.75 s for a client that shuts its sending side. Behind a tunnel whose round trip is over about a second, one that has gone passes for such a client. A request that the network has delayed is still made if its hang-up comes later than that. Behind a proxy, that must pass the hang-up on, as nginx does by default.

## Tried in vain
Nothing.

## Test
`TestAChangeWhoseCallerHasGoneIsNotMade` in ways/api, and `TestAClientThatHasShutOnlyItsSendingSideHasNotHungUp` in ways/door.
