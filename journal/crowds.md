# Crowds and narrow links

## The problem

In `popular-on-narrow` one gateway on 64 kbit/s draws 1,300 lookups a second, and 0.3.0 gave up on 26,000 to 45,000 of them with no fault in the fleet.
We expected retries to be the cause. The [roofline](rooflines.md) showed something else: the gateway was offered 19 times its link in *repeated calls*.

An origin that hears nothing asks a neighbor for help. A helper that had once had the subject's word knew its address, and called it directly for every later waiter.
So the callers grew to the whole fleet, and sparing never applied to them.

## What stands

| Rule | Why |
|---|---|
| A search calls its one id only if the last word came straight from it, and it is not spared | Word through a keeper or a courier is the sign of a crowd |
| A keeper calls a spared gateway once in the time that this needs to answer each neighbor, retries included | Its load then depends on its neighbors, not on the crowd |
| One keeper serves both ages of tenure, where that is settled | There were two, and each called |
| A keeper of a slow or spared gateway says how long to wait | Each retry would end at another keeper |
| A hop that knows an id to be spared holds the retries for it, and asks once for all | They met at a few kin, at up to 2.8 times a field link |
| The waits for a reply and a receipt allow for four lags | A lagging gateway sent everything twice |

## Each change by itself

69d228a has every rival behind a switch. These runs were cut short after the trouble began, and are of one seed unless noted. Give-ups vary by a factor of three between runs of the same kind, so only large differences count.

| `popular-on-narrow` at 2,000, first 30 s, each row added to the last | Gave up | Live p50; p99, s | Bytes a lookup | Links over 100% |
|---|---|---|---|---|
| Before | 12,528 | 5.2; 10 | 2,582 | 20 |
| No direct calls (`indirect`) | 5 | 3.3; 7.6 | 2,603 | 15 |
| The keepers' pace (`rest`) | 5 | 1.7; 6.0 | 2,316 | 13 |
| Saying how long (`pend`) | 84 | 1.6; 8.5 | 1,113 | 6 |

`pend` also took `narrow-scan` from 29 give-ups to 13, and its live p99 from 2.9 to 1.8 s. `oneage`, with the marks below, took p99 from 2.3 to 1.8 s.

| `popular-in-weather` at 1,000, two seeds | Gave up | Dead p50, s | Bytes a lookup | Links over 100% |
|---|---|---|---|---|
| Before | 523 | 5.6 | 2,139 | 5 |
| The above, with marks | 53 | 4.4 | 1,806 | 8 |
| And hops that count queries to decide when to merge (`gather`) | 39 | 4.0 | 1,364 | 0 |
| Or hops that merge for any spared id (`gather2`, kept: it needs no table) | 49 | 4.2 | 1,364 | 0 |
| And a wait stated for every retry of a spared id (`pendall`) | 8 | 2.9 | 1,343 | 0 |

Without the allowance for lag, `storm-crowded` at 600 gave up on 43 against 14. Two other seeds gave up on 78 and 1,259 before all these changes, and on 18 and 65 after.
`partition` at 60,000, where the hottest id lay across the cut, became exact in 7.5 s, not 13.6.

## What lost

| Rival | Result |
|---|---|
| No copies or receipts from a slow link (`quiet`) | Fewer give-ups in `narrow-scan`, but live p99 in `mixed-storm` went from 2.1 to 2.6 s |
| A stated wait that grows with the keeper's crowd (`due`) | 2,469 gave up, against 197: waiters stayed at a keeper whose verdict was late |
| Backing off; any holder, not the farthest; probing after two missed calls; collectors sooner on slow links | Nothing beyond the noise |
| No last call to a peer that was lost in the last 5 s (`fresh`) | Dead p50 in `mixed-storm` from 0.97 to 0.52 s, and no change at p99. It would deny a gateway that is back just after its verdict, so it is out |
| Going on from the member at which a search ran out of room | 73 give-ups against 196 in `narrow-scan`, 415 against 308 in `mixed-storm`. Not committed |
| Dropping the memory of slow receipts, along with the first two cases below | 240 give-ups against 112 in `narrow-scan`, and 67 against 38 in `storm-weather`. Not committed |

## What was deleted

To make room under the core's cap, three special cases went: the hurry after a verdict, a collector's care not to be a member, and one more call on a slow path.
In `mixed-storm` at 1,000, four seeds gave up on 44 without them and 48 with. Two seeds each of `narrow-scan` and `slow-survivors` gave up on 46 and 21, which is within the noise but may be a real cost.

A gateway on a slow link used to leave every range to a helper, at every attempt, even to one that could not reach the only member. It now searches up to four members itself.
The saved case `absent-id-past-the-end-of-the-line` went from 3 refusals in 500 runs to none.

## Marks for slow gateways: better, but not merged

A view does not say that a gateway is slow, so a radio is as likely a hop as any, and a crowd reaches a narrow gateway before anyone has spared it.
With `marks` (5ea13c6), each Sync carries two bits for each gateway of the view. Queries go around the slow, and only its neighbors call a narrow one.

That leaves no link over 100% in `popular-on-narrow`. It takes 145 lines, for which the core has no room under its cap. Sending lookups of all slow gateways through keepers, not just of the narrow, cost 0.3 to 0.7 s of live p99 in `mixed-storm`.

## Results

Whole runs at 2,000 on fresh seeds. The later two columns also have the [measured link rate](link-rate.md), and the last has [shared calls](shared-calls.md). The middle one lacks the first two deleted cases.

| Gave up; worst live p99 | Seeds | 0.3.0 | Without marks | With marks |
|---|---|---|---|---|
| `popular-on-narrow` | 3 | 97,448; 10 s | 48; 5.3 s | 1; 2.3 s |
| `narrow-scan` | 4 | 459; 8.3 s | 5; 2.2 s | 6; 2.4 s |
| `slow-survivors` | 4 | 94; 3.0 s | 56; 2.7 s | 64; 2.6 s |
| `popular-in-weather` | 2 | 28; 5.7 s | 19; 3.8 s | 5; 4.1 s |

`popular-on-narrow` stays exact, but its 48 are refusals that P4 forbids. `popular-in-weather` had 4 violations where 0.3.0 had none. What `slow-survivors` gives up waits mostly for views that still list the dead.

With quicker verdicts too, `mixed-storm` gave up on 284 in four seeds, against 328. `storm-crowded` at 1,000 repaired within 28 s and denied nobody in eight seeds, but gave up on 9 to 313 in each.

## The bytes of a calm lookup

None of these is kept. The aim was 400 bytes at the same p99, and that cannot be had: three legs lose one query in eighteen, so a p99 below a retry needs every leg twice, which is 566 bytes.

| `calm` at 2,000 | Bytes | p99, ms |
|---|---|---|
| Two copies, with receipts | 745 | 187 |
| Receipts for one copy | 659 | 186 |
| No receipts until an alarm | 587 | 186 |
| One copy, with receipts | 374 | 475 |

Missed receipts are how a storm is noticed. In the one `storm` that we ran, fewer of them cost 0.2 s for dead ids or 0.5 s for damaged feeders, which one seed cannot tell from noise. Waits count for more than these bytes.

## The searches

The rules that stand passed `--vary walls` with 1 denial in 16,000 runs, and the known hard cases with 1 in 1,280. `links,pairs,watchers` had 23 refusals in 4,000, against 33 before on the same seeds, and nothing worse.
`lifelines` had 4 denials in 1,000, against 6. With marks and shared calls too, the figures were 0, 24, and 19 in 4,000 against 21.
After the deletions they were 0, 27 refusals (22 just before them), and 2 in 1,000, with none in the hard cases.
