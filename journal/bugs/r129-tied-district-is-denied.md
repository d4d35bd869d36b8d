# A district that one pair or one bridge ties to the fleet was denied for as long as the block lasted

Status: fixed. What is left has its own pages: [one that joins behind the block](n-joiner-behind-a-tie-is-denied.md), [the first seconds behind a weak pair](n-weak-pair-is-proved-too-late.md), [deaths near the block](n-deaths-near-a-wall-are-refused.md), and [a rollout beside it](n-rollout-beside-a-tie-refuses-the-dead.md).

## Found by
A model testing bridges on real agents (rows 129, 11 and 14).

## How it showed
12 of 36 gateways were blocked from the rest, but for one healthy pair. From 34 s on, up to 51 of 710 requests were `not_found`, with no mark. 0.5.0 denied none. The lab's checker excused it.

## Cause
Tenure grows by the clock, and only leases stopped it. Complaints renew those, and complaints end once repair has settled. A hole that had lapsed never covered the first losses again.

## Fix
A *tie* is a block that is proved to have life behind it: see [the finer rules](../finer-rules.md#ties). While one stands, its losses are not denied, no range grows, and a search that gets no answer also asks the ways across.
The same mistake had four more forms, each mended: a goodbye grew a range into the district, a gateway that restarted had no losses to hold, the audit forgot them, and a block that grew had no proof yet.

`walledOff` now excuses a denial only if no chain of neighbors is left, and `--shapes ties` draws pairs, outside bridges and blocks of 90 s.

| 22 simulated fleets of 36, blocked for 60 s | Denials, 0.6.0 | Now | Refused after 30 s, 0.6.0 | Now |
|---|---|---|---|---|
| One pair | 160 | 0 | 344 of 7,920 | 0 |
| and four restarts (an earlier form of the fix) | 226 | 0 | 227 of 6,754 | 7 |
| A bridge of 64 kbit/s outside (now: 11 fleets, on an earlier form) | 73 | 0 | 47% | 47% |
| 3 fleets of 300, with 60 behind a pair and 6 dead | 81 | 0 | 3,508 of 8,710 | 4,393 |

On real agents, the three district scripts each passed on five fresh seeds (3544, 1417, 9682, 1533 and 9225), with no denial and no late refusal.

## Cost
[The scoreboard](../ties.md) has the storms. One pair cannot carry 60 gateways at the field's load: half of all requests cross it, and about that many are refused, which is more than before.
Beside a tie, several deaths at once are denied only after 15 s. There are two new kinds of message, which older releases skip.

## Tried in vain
- The prototype took any neighbor behind a relay for a tie. By reading, one blocked pair would then hold the dead of a whole fleet. A proof now needs a second gateway on each side.
- Its word went through weak gateways' queues, and came back as news after a heal. Repair then missed its 90 s in 7 replays of 11. Such gateways now carry it only on their Syncs.
- A busy way that did not search its own side again refused 4,308 in place of 4,393. That was too little to keep.

## Test
`search/ties_test.go`, and `walled/lasting-wall-grows`.
