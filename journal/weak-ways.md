# A search that can vouch for the safeguards

## The problem

`fernlab chaos --vary walls` passed with the waits for slow ways taken out, so it could not judge anything that replaced them.
Its fleets were tiny, its slow link was drawn at random and was seldom the worst, and it had no district behind a bridge.

## The change

A seed's remainder by three picks its plot (`internal/lab/judge/chaos/weakway.go`).

| Remainder | Plot |
|---|---|
| 0 | The earlier ones, whose seeds keep their runs. But a remainder of 3 by twelve is *a lasting wall*: up to 159 gateways, for up to 56 s. It may grow, gateways restart beside it, and its bridge may lie far off and know only one or two behind it |
| 1 | *Weak bridges.* Up to half of 12 to 95 gateways are blocked from the rest, one way or both, but for one or two. Up to three die beside the wall. Both sides and the bridges look up and list both sides |
| 2 | *A weak way.* One gateway is blocked from all but one neighbor. Either may fade, and its nearest neighbors may die |

The bridge or way has one or two of these: 64 or 128 kbit/s, a round trip of up to 3 s, 5 or 10% loss, and 8 datagrams a round.
P8 covers a gateway beyond a wall only if it is a bridge's neighbor, so those are asked about. The shape `bridges` draws its targets at random, and most of its denials are excused.
No such bridge carries all that is asked of it, so the new plots judge denials and repair, and not refusals.

## What it finds

Runs that deny a living gateway, on the core of 0.5.0, with seeds from 1000. *Waits* are those for slow witnesses, few ways, ARP, relays and shattered areas.

| Plot | Runs | 0.5.0 | Without walls | Without the waits | Without both |
|---|---|---|---|---|---|
| The earlier ones | 600 | 0 | 0 | 0 | 0 |
| Weak bridges | 150 | 6 | 27 | 47 | 64 |
| A weak way | 600 | 8 | 8 | 93 | 93 |

So 0.5.0 itself fails it, as K36 and K3 say that it may.
