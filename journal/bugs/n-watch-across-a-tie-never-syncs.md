# A watch of a feeder behind one healthy pair never synced

Status: fixed.

## Found by
A model that checked a record of requests to the core.

## How it showed
With 12 of 36 tied to the rest by one pair, ranges were complete, but 15 of 15 watches stayed stale, with running gateways suspect. So a center had no complete outage list.

## Cause
A member counts only by its own answer. The question needs both ends of the pair as relays, and neither end had a path to a gateway that is not its neighbor.

## Fix
A watcher also sends its later tries through the tie's ways, if a search has found the member. A way hands such a question to the other end. Each end notes the way back, in up to half of its table of paths.

## Cost
On 12 simulated seeds such watches sync in 7 to 26 s, and see a death in 8 to 17 s. On one of them a running member was still suspect for over a second. An earlier build once took over 30 s over the death, which was not traced. Its questions share the pair with lookups. A watcher inside the district turns stale whenever its own mark comes or goes. Districts of over 128 were not tried.

## Tried in vain
Taking a way in place of the usual relay. The tries for a new member double their gaps, and one way of two is on the far side, so 5 of 6 watches took over 30 s. Using only the ways on its own side left a watcher with none, if it had heard only of the far one.

## Test
`TestAWatchFollowsAFeederBehindOnePair`.

## A watcher inside the district
It synced in 2 to 33 s over 24 seeds, with its whole list after 3. Its count had come back through the pair, and a watch waited for the end of what passed for a heal. It now waits only as long as a heal usually takes, and then syncs with the mark: 2 to 17 s.
