# A fleet that reaches only two hubs stayed overloaded

Status: fixed. It was in no release, though 0.6.0 could take two minutes to recover.

## Found by
An earlier tester's script, which a model reran.

## How it showed
18 real agents reach only two hubs, and get 20 requests a second from their start. After two minutes, 405 to 476 of 601 were still refused.

## Cause
The start fills each hub's queue of repair with seconds of datagrams. Relayed neighbors are then doubted, and their tries and calls, several a second for each edge, keep the queue full.
Ties took away the margin by which 0.6.0 got out of that. All have started beside one, so none vouched for any stretch, and each sent [a veto on its own id](n-joiner-behind-a-tie-is-denied.md). A calm hub sent 27 kB/s, against 12.

## Fix
A gateway that reaches three neighbors at most repeats no try or call through a relay within twice the wait that the relay last stated (`session/backlog.go`).
And one that has started beside a tie vouches for a stretch in which the roster has no id, as it already denied each such id. A calm hub now sends 19 kB/s.

| Refused of 600, after two minutes | Before | Now |
|---|---|---|
| Simulated fleets with over a tenth, of 12 | 5 | 0 |
| The worst of those | 450 | 27 |
| Two real runs | 452, 462 | 0, 0 |

## Cost
None was seen. The first minute still has up to half of the requests refused, as on 0.6.0.

## Tried in vain
- Sending no vetoes for arrivals left 2 of 6 simulated fleets jammed, and so did holding no inquests. Holding back only the tries left 1.
- Holding back every gateway's repeats did as well here. But a watch across a pair then missed its 30 s in 1 to 3 fleets of 12, against none.

## Test
`TestAFleetThatReachesOnlyTwoHubsGetsOverItsStart`. The simulator jams once its ids, start and load are the script's.
