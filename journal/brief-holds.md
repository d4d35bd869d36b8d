# Brief holds, and a lease that came too late

## The problem

On mixed links a storm [gave up more requests than on 0.6.1](scoreboard-0.7.md), and at 60,000 [the dead were held](time.md) for 10 s.

We played each storm's deaths with attempts of 3 s. Five times a second, we asked each dead gateway's former neighbors what kept them from denying it, and we logged who began each hold.
All figures are simulated single runs at 1,000 gateways, or 1,500 for `storm-slow-hosts`. Luck alone moves a count by a third.

| | 0.6.1 | Before | With no holds |
|---|---|---|---|
| `mixed-storm`, seeds 1 to 4: gave up | 204 | 316 | 213 |
| Seconds until half of the neighbors can deny | 6.7 | 8.0 | 6.4 |
| Of those, held | 0.2 | 1.8 | 0 |
| `storm-weather`, seeds 1 and 2: gave up | 215 | 273 | 204 |
| Held | 0.1 | 1.3 | 0 |
| `storm-slow-hosts`, seed 1: seconds until half can deny | | 7.6 | 4.1 |

So holds were all that had got worse. But even without them, both storms are far from their targets of 20 and 50.

## Four causes

| Cause | Rule |
|---|---|
| A hold after a calm was long, and was stretched by the mean round trip. But where three links in five are quick, accusations and word go by those | The first hold is brief, unless under a sixth of the far neighbors are quick, or the suspect's round trip is 1.5 s or more |
| A brief hold ran from each keeper's own first missed try. On a satellite link that is 1 to 3 s late | It runs from the start of any trial whose verdict has come |
| Beside slow hosts, one to three gateways held the whole fleet. Each had word through another of a live gateway that lagged. In 4 of 7 cases that one stated its lag a moment later | Such word then counts no more. Among quick links its hold is brief |
| Half of those that gave up with no hold were asked by radios, mostly about gateways that were long dead. Each attempt was given other addresses for its last calls, and ended before those did | A retry rests on the last attempt's calls, on a full link too. A possible bridge still calls anew |

## Each change's gain

| `mixed-storm` | Seeds | Gave up, before and after | Held, s |
|---|---|---|---|
| The hold for a slow witness is brief | 1 to 4 | 316, 253 | 1.8, 1.4 |
| The retry. Only requests about the long dead are counted | 2 | 20, 1 | |
| The hold for a slow suspect is brief too | 2 | 100, 67 | 2.7, 1.0 |
| Dating by the first trial, with long holds again where few links are quick | 2 | 67, 52 | 1.0, 1.4 |

The last three rows were measured beside the lease, which hardly acts on mixed links. The dating's gain is within luck.

| Fleets that deny behind one weak pair or bridge | Before | Brief for a slow witness | For a slow suspect too | **Only among quick links** |
|---|---|---|---|---|
| Every link in bad weather, of 14 | 7 | 8 | 10 | 7 |
| A narrow end among good links, of 14 | 1 | 1 | | |
| Seven saved cases among poor links, of 42 | 5 | 5 | | |

These were played before the other rules for bad weather.
On fresh seeds, 3 of 100 more fleets deny as released, and 3 before. They have a slow or narrow pair, or a pair or bridge among mixed links.

## The lease

[The patch](patches/leased-holds.patch) tells a hold that rests on word only 2 s ahead. Its witness renews it while the crossing stands, so nothing has to be withdrawn.
It was finished a minute after the release had closed to new mechanisms, and **is not in the release for that reason alone.**

| | Before | As released | With the lease |
|---|---|---|---|
| `storm-slow-hosts`, seeds 1 and 2: seconds until half can deny | 7.8 | 6.6 | 5.7 |
| The same, where the slow cores lose 65% | 8.0 | 7.6 | 7.2 |
| `fades`, seed 1: gave up | 13 | 6 | 9 and 1, on two drafts |
| `sites` | 31 | Not played | 11 |

A draft denied in no more runs of the searches than 0.6.1. The patch's last form did not finish them.

- Its first form went round for 10 s. A copy that had waited on a slow machine ended later, and so passed for a renewal. A renewal must now be longer, and laggards pass none on.
- Receivers that were weak at first kept it as a plain hold. In a storm many are, so only narrow links do.
- Its last word is still a plain hold, and can keep the dead until 8.5 s. Leasing that too is the next thing to try.

## Wrong guesses

- We meant to end a hold once the slow witness has said that it too misses the suspect. But the fleet waits for the last of thousands of holds, and some witness is always dead or starved. That was not built.
- We blamed the lagging witnesses for `storm-slow-hosts`. Making their holds brief changed nothing there, since false word began all that counted.
- A hold that never outlasts a loss's own wait took seed 1 of that storm from 7.6 to 5.8 s. It was not searched for denials, and brief holds do the same.

## As it stands

On seed 1, which has been tuned on, `mixed-storm` gave up 28 against 60 on 0.6.1, with three violations against none. `fades` gave up 6 against 82.
**`storm-weather` gave up 175 against 131.** Two drafts had 148 and 152, before the rules for [pairs in weather](pairs-in-weather.md) came in.
On the fresh seed 640217, `mixed-storm` gave up 5 against 39, and `cuts` 4 against 19. **`storm-weather` gave up 124 against 97.** [The scoreboard](scoreboard-0.7.md#after-the-brief-holds) has the rest.
Real agents were not timed for this page.
No storm had a false denial, and no search denied in more runs than on 0.6.1. The saved cases did in 16 replays of 388, against 39.

## What is left

- **Trials set the time.** In `mixed-storm` a keeper first tries the dead after 1.0 s, doubts it 1.6 s later, and waits 3.3 s for its witnesses. A range needs the last of 20 or more such deaths. Calling the witnesses before the doubt would overlap the last two.
- **In bad weather, views add 1.3 s.** A slow or dead neighbor still lists the dead, and its veto lasts seconds after that. The first try also comes 0.14 s later than on 0.6.1, which was not traced.
- **One false word still holds the fleet,** since any gateway with a crossing seconds it. A relay's sign (`holdAsWay`) does so as weather begins.
- **A live gateway on a satellite link that misses one try** begins a brief hold beside any two suspects. `mixed-storm` has hundreds.
- **Holds still add about 0.7 s in `storm-weather`,** against 0.1 on 0.6.1. Nearly all of that is a handful of long ones, stretched by those who hear them. Stretching only where few links are quick was not tried.
- **False extensions** were not worked on. In the check's phase of trouble they held the dead for 15 to 22 s.
- The marks of `cuts` and the p99 of `black-start` were not traced. Both are better than 0.6.1 on the fresh seed, so seed 1 may only be luck.
