# On mixed links, a watch suspected the living, and said `synced` with the dead

Status: fixed.

## Found by
[The independent check](n-independent-check-fails.md), on mixed links.

## How it showed
Over 30 s after the last fault, watches called running gateways `suspect`, for 20 ms to 4 s. Four simulated fleets of 480, with that phase's links, storm and load, had 2 to 6 such events each.
At 1,000 real agents, a watch also said `synced` 6 times with a gateway up that had gone 5 s before.

## Cause
- Four tries made a suspect. They are paced by the member's last round trip, which may be minutes old, so all could leave before the first answer came over a satellite.
- A burst of requests fills a narrow link for seconds, and takes the neighbors' tries too.
- On a satellite link, neighbors need up to 6 s to doubt a dead gateway. A list that became whole in that time was `synced` with it.

## Fix
The four tries still start the search, so `down` comes no later. Clients hear of a suspect once a gateway beside it doubts it too, a search has not found it, or it has been silent for 3.5 s.
If the watcher, the member or one beside it has a narrow link, it takes 8 s. An Update says so with a new flag.
Before it says `synced`, a watch asks the members that it has not heard for 4 s, up to twice. That is left out where it would take over 2 s, as for 320 members, or about 50 on 64 kbit/s.

The same four fleets then had no such `suspect`, nor had two with a popular gateway on a narrow link. The simulator never showed the false `synced`, only lists that were whole with a gateway dead for 5 to 6 s.
That phase of the independent check, at 200 gateways on four cores, had one violation by a watch before and none after, in one run each. Both runs filled the cores at times, with 10 and 49 late answers.
A run that shared its cores with browser tests had 20 watches stale or marked 30 s after its cold start. It was not run at 1,000.

## Cost
On a narrow link, a dead gateway stays `up` until its `down`, or for 8 s. A stale list needs a question to each member, and a round trip more, to be `synced` again.

## Test
`TestAMemberThatOnlyTheWatcherMissesForAMomentIsNoSuspect`, `TestABurstOnANarrowLinkMakesNoSuspect` and `TestAListIsNotCalledSyncedWithAMemberThatDiedWhileItWasStale`.
