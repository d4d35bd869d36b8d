# A held `down` never came after a brief return

Status: fixed.

## Found by
A tester of the core.

## How it showed
With `down_after=10s`, a gateway returned for 2 s just as its `down` was due, unseen by the watch, and died again. The watcher's link was then out for 7 s. The watch was `synced` again, and the gateway stayed a `suspect` for good, over HTTP and in the command.

## Cause
[The lookup](n-held-down-in-a-blind-spell.md) had found it. A stale watch asks nothing, and after 5 s that find no longer set the next lookup going, but still held the `down` back.

## Fix
A find only moves the time at which the `down` is due, however old it is.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestADownComesHoweverLongAfterItsGatewayWasLastFound`.
