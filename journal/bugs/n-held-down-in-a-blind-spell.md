# A held `down` came out though the gateway returned while its watcher was blind

Status: fixed.

## Found by
A model testing the clients.

## How it showed
With `down_after=6s`, a gateway was back after 5.4 s, while the watching agent was paused or its link faded from 5 to 6.5 s. The `down` came 4 times of 4, and then an `up`.

## Cause
So short a spell does not make a watch stale, and a fade looks just like an idle link. The `down` rested on silence alone.
After a pause, the heartbeat that released it also came before the datagrams in the socket were read.

## Fix
When a `down` is due, its gateway is looked up once more (`internal/base/relook`), over HTTP, in Go and in the command. One that is found stays held until its `up` comes.
The watch is woken at that moment, so the lookup fits into the second that is promised. A gateway's watches share their lookups. A heartbeat that is over 250 ms late vouches for none of its wait.

Among 60 real agents, the fade gave no `down` in 4 tries over HTTP and 4 with the command, against 4 and 2 before. A gateway that stayed off was reported 0.1 to 0.2 s after it was due.

A lookup that settles nothing in 4 s holds nothing back, or an overloaded agent would never raise an alarm. When hundreds are due at once, 32 are looked up at a time,
and the rest come out after 0.7 s if lookups are being answered. Those rest on the watch alone.

## Cost
A lookup for each `down`. On a slow or fading link it comes up to 4 s late. A reader that is up to 2.5 s behind may miss the `down` of a gateway that has returned since.

## Tried in vain
Only on paper: a heartbeat that vouches only up to the last datagram heard. An idle link is quiet for 2 s, and the news that a fade swallows is repeated up to 3 s later.

## Test
`TestAHeldDownIsLookedUpOnceMore`, `TestAGatewayLooksAHeldDownUpOnceMore`, `TestAnAgentThatVouchesForNothingIsNotAskedAboutAHeldDown`, `TestADownWaitsForItsLookup` and `TestAHeartbeatAfterAPauseReleasesNoHeldDown`.
