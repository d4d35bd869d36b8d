# The listed twin's end had the other denied

Status: fixed.

## Found by
Models that recorded requests to real agents, in 8 runs of 8.

## How it showed
Two gateways ran with one id, and answers said `conflict`. The listed one crashed. From 2.9 to 5.9 s later, 174 of 684 answers denied the id. After a clean stop, a center stored an outage of 0.3 s.

## Cause
The twin that has yielded speaks only to the listed one, and takes the id back after five missed tries, a second apart. The neighbors have their verdict after 2.3 s. They knew of no twin by then: a rival's address is forgotten after 15 s, and the flag `Twinned` served only watches.
A watcher took the goodbye of one run for the end of the id.

## Fix
- A gateway probes all its neighbors when a conflict begins or ends, so that each has the flag.
- A neighbor that loses a gateway with that flag denies its id only 8.4 s after the end. That is the twin's six seconds, and two and a half round trips.
- A watcher that hears such a gateway's goodbye asks at the twin's address, and searches. It says `down` only if the search does, and then with the goodbye's reason.

## Cost
If both twins end, or the listed one ends within 30 s of the other's crash, the id is denied after 8.4 s.

## Tried in vain
Keeping that veto among the former neighbors left 1 story of 24 with a denial, since a view that drops the id replaces the veto by a shorter one. Probing alone left 1 of 200: a neighbor that was being probed already had answered the earlier try.

## Test
`TestTheListedTwinsEndNeverHasTheOtherDenied` and `TestAnIDWhoseTwinsBothEndIsDeniedInTime`, in the simulator.
