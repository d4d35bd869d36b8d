# `DownAfter` raised false alarms, and left the example mute

Status: fixed.

## Found by
Models testing the clients and connectors, and the outage record.

## How it showed
A reader that was slow or paused was told `down` for gateways that had long returned. After an 8 s cut, examples/isolate never reported a fault again.

## Cause
The delay went by when an event was read, so any event released a `down` whose `up` waited behind it. A held `down` kept its mark past the heal's `synced`, and the example took that mark for the end of its trust.

## Fix
Each event has a `Steady` time, and the delay goes by that. An embedded gateway runs its core before a heartbeat, so a pause shows as `stale` first. The client follows each agent's own times, never past their arrival, and its heartbeats go no further than every stream has been heard.
A held `down` takes the mark of any later `synced`. The example keeps a marked `down` to that one gateway.

## Cost
With two agents, one that freezes can hold a due `down` for up to 5 s more.

## Tried in vain
`Time` alone was not built: it follows the setting of the clock, and a client mixes the clocks of several machines. It serves only for events that have no `Steady`.

## Test
`TestTheDelayGoesByTheEventsOwnTimes`, `TestAHeldDownTakesTheMarkOfALaterList`, `TestEventsThatHaveWaitedRaiseNoAlarm`, `TestOnlyALastingLossOnAWholeListIsReported`.
