# A retirement that was given up while it waited was still made

Status: fixed.

## Found by
A model that read [the earlier fix](n-abandoned-retire-takes-a-later-death.md).

## How it showed
A real center restarted, and was cut off for 2 s. `outage --retire --timeout 1s` exited 4, and the gateway was retired a second later.

## Cause
The caller was looked for only before the waits for a watch, for the fleet's retirements and for the disk.

## Fix
It is looked for again just before the change. The same script then retired nothing, and with a caller that stayed it retired the gateway.

## Cost
The embedded gateway has two more methods, `RetireUnless` and `UnretireUnless`, since the API reaches it only through those that it exports.

## Tried in vain
Nothing.

## Test
`TestAChangeIsNotMadeOnceItsCallerHasGoneDuringTheWaits` in runtime/node.
