# A held `down` comes out though the gateway returned while its watcher was blind

Status: open. It is fixed for a pause, and not for a fade.

## Found by
A model testing the clients.

## How it showed
With `down_after=6s`, a gateway was back after 5.4 s, while the watching agent was paused or its link faded from 5 to 6.5 s. The `down` came 4 times of 4, and then an `up`.

## Cause
So short a spell does not make a watch stale. After a pause, the heartbeat that releases the `down` came before the datagrams in the socket were read.

## Fix
A heartbeat that is over 250 ms late vouches for none of its wait, so the next one releases what is due. The pause then gave no `down` in 4 runs.

## What is left
A fade that begins a second before the `down` is due looks like an idle link. To tell them apart, each release would have to wait for an answer from a neighbor, which on slow links passes the second that is promised. That was not built. Another gateway's event just after a pause can also release the `down`.

## Cost
After a stall, a held `down` comes up to a second later.

## Test
`TestAHeartbeatAfterAPauseReleasesNoHeldDown`. `TestAWatchInAFadeDoesNotVouchForTheAbsenceOfOneThatHasReturned` is expected to fail.
