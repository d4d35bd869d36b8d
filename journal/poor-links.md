# Holds among poor links, and fewer false ones

## The problem

[Holds with one deadline](holds.md) left two faults, which pull in opposite directions.

- **Too short.** Behind one slow or narrow pair, running gateways were still [denied](bugs/n-weak-pair-is-proved-too-late.md) in a block's first 15 s.
- **Too many.** On field links, false holds made nearly all give-ups. With holds switched off, `fades`, `sites` and `cuts` gave up 3, 26 and 0 requests on seed 2, against 45, 54 and 4. False ties made most late requests in the phase of trouble.

All figures are simulated. Storms have 1,000 gateways and attempts of 3 s, and one seed moves by a third or more with any change.

## False holds: a gateway says that it has returned

A gateway that comes back from a fade is flooded, and is heard through helpers before it answers directly. For up to 4 s that looks like a block to relays, to its accusers and to its feeder, whose members vouch for one another.
Only the gateway itself knows better. So its Syncs say `returned` for 5 s, and no sign of a block counts that rests on it.

| The flag is set | `fades`, seed 2 | `sites`, seed 2 | A district fades as its block begins: fleets that deny |
|---|---|---|---|
| Never | 45 | 54 | 2 of 42 |
| For twice the fade's length | 9 | 21 | 1 of 12, and 1 of 12 behind a bridge |
| Once two thirds of its neighbors have echoed directly | 28 | | 2 of 12 |
| **Once a far neighbor on each side has, or after an outage** | 15 | | 2 of 30, the same two |

A block hides far neighbors, so a blocked gateway never sets the flag. A draft took 2.5 s of silence for an outage, but an idle link is silent for 2 s anyway: 5 of 30 fleets then denied.

## False ties: a poll

Views cannot tell a district from a gateway that all its neighbors miss, since only neighbors hold it. So a gateway that is about to prove a tie asks 15 of its neighbors, in three rounds, to try the far one. If four have its answer with no relay, any trial finds it, and it proves nothing.

| Phase of trouble at 300, seeds 31 to 45 | Late, of 7,832 | Fleets with a false tie |
|---|---|---|
| Views only | 470 | 4 |
| And a poll about the far one's hidden neighbors | 152 | 3 |
| **A poll about the far one itself, and no views** | 178 | 0 |

A poll's helpers also tell the far one who is asking. A gateway that most of a fleet of 16 no longer trusted polled six of those every 10 s, and that word had its feeder refused now and then.

| Who polls a crossing | Shifts of that test with a retry |
|---|---|
| Nobody, before polls | 1 of 30 |
| Any gateway | 7 of 20 |
| One with two crossings, or a tie | 6 of 20 |
| One that needs few relays | 7 of 20 |
| **One in a fleet that is not small** | 2 of 20 |

That does not remove the cause, so a large fleet may show the same. A poll that names no asker would.

Polling the hidden failed where one of them had just died, and was still in the blocked gateway's view.

## Denials among poor links

Seven scripts were cut to their block's first 10 s: the two seeds of the bug's page, and five that denied among 223 fresh ties with `--vary links`. The changes were tuned on these.
No trace showed a limit. Word from across came after 2 to 6 s, or 12 s in one jammed fleet, and the lab's clients wait 20 s or more on most such links. Each wait simply ended before the evidence for the next had spread.

| Cause | Change |
|---|---|
| The wait for first word was 3.4 s beside a narrow link, and that word took up to 4.5 s | It is 5.3 s |
| First word mostly shows no answer | Beside a poor link any word holds, up to the deadline |
| The deadline counts on quick links to accuse and to spread the word | A hold grows with the mean round trip to the far half of the neighbors |
| A full link dropped its own hold, and was the only one to have it | It rides on each Sync |
| A weak gateway began no hold, and in some fleets all are weak | It holds its own losses |
| The far end answers, and those behind it are only heard | That is news of two |
| Word of an answer took 8.5 s behind a pair that is blocked one way | Two that answer nobody, or one narrow one that answers, extend a hold once, to 11.3 s |

Before, 28 of 42 replays denied. On a draft with 9 of 56, leaving one change out gave:

| Left out | Of 56 |
|---|---|
| News of two | 17 |
| The longer first wait | 14 |
| Riding on Syncs | 14 |
| Sending a hold ahead of all queues | 10. **Dropped** |
| Holds of weak gateways | 9. Kept, since a later trace needed it |

The stretch took an earlier draft from 12 of 42 to 7.

### What failed

- **A flat 8.3 s beside any poor link** left 20 of 42. The races only moved to the deadline.
- **The median of all neighbors** stretched the holds of a radio feeder in a good fleet, where word spreads quickly.
- **One narrow gateway as full news.** A jammed survivor answers no direct try for 15 s, so `storm-random` held the dead for 24 s, and gave up 6,596 against 5,191. A jammed gateway answers whomever it happens to hear, and the end of a pair only one. Counting its ways, and extending only once, gave 5,198.

## What was not deleted

With neither holes nor bridging, 2 of 132 replays of the hard cases denied. One was 27 s after a block had grown, when its hold ended and no tie stood, which is what holes are for. They are local, and make under a tenth of the long waits in `storm-random`.

Bridging alone was not measured again. Without it, the detour's hold, the pleas to a slow suspect's holders and the wait of a side that is cut off, 10 of 80 weak pairs denied, against 1. All four stay.

## As it stands

| Requests that gave up, seed 1 | 0.6.1 | Before | Now |
|---|---|---|---|
| `fades` | 82 | 24 | 7 |
| `sites` | 81 | 34 | 37 |
| `cuts` | 13 | 20 | 15 |
| `mixed-storm` | 60 | 59 | **108** |
| `storm-weather` | 131 | 138 | **161** |

Two fresh seeds, 11 and 12, show less gain: `fades` gave up 29 and 33, `sites` 34 and 55, and `cuts` 16 and 34. They were not traced, and no other build played them.

No storm had a false denial. The last two rows are probably the price of the longer holds, and were not traced. On a draft, seeds 1 and 2 of `mixed-storm` went from 62 and 342 to 96 and 93.
The six searches of the scoreboard deny in the same number of runs as on 0.6.1, and the saved cases in 14 replays of 384, against 36.

Ten fresh fleets in trouble (seeds 71 to 80) had 359 of 5,411 requests late. One of them had a false tie. In another, one late word each of two dead gateways extended a hold. Such word must now keep coming, which took that fleet from 90 late to 29.

## What is left

- **Two races that any change of luck can show.** A district that restarts behind a pair is acknowledged by a timer, which can end before two proofs of its tie have met: about 1 fleet in 80. Both proofs reach the way, which could second them. And `TestAVerdictLeavesTheOnlyWayTimeAfterAFade` denies in 1 storm of 100, with or without these changes. The way remembered 32 accusations, and those of the storm's dead pushed out most of the target's. With room for 256, 1 storm of 400 denies, against 3. But a lone bridge then had 20 of about 86 early ranges late, against 13 (means of ten shifts). Keeping only 32 for neighbors that answer left that at 19. So a busy gateway answers only the last 32, which has 13 late and the same 1 denial. That one is `storm=true/396` with `-block-runs 400`, and is not traced.
- **Holds still cost `storm-random` about 1,500 of its 5,200 give-ups.** One gateway's extension is kept within two hops, which is much of a fleet of 1,000. Keeping it only where a second has word of its own was not tried.
- **A hold runs from each keeper's own first missed try,** up to 2.5 s after the death. An adopted verdict could date it earlier.
- **A hold with no cap might replace holes and stranding,** about 250 lines. False extensions must be rarer first.
- **A side of over 1,024 that gets one link back** is [still denied](bugs/n-partly-healed-district-is-denied.md). Its tie could carry the date of the cut, and be passed on by all who have forgotten losses since. They would then refuse what they now deny. That was not built, since a false tie in an ordinary heal would have the whole fleet refuse the dead.
- **Churn** no longer waits for holes. In two seeds, holds made a seventh of the waits of over 5 s, and trials and the views of starved neighbors most of the rest.
- **A narrow origin** that is full and has had a plea repeats its last calls for ever (`MayBeBridge`).
