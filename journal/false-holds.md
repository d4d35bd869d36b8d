# What late requests wait for, and fewer false holds

## The problem

[The scoreboard](scoreboard-0.7.md) had `cuts`, `storm-weather` and `mixed-storm` give up more than on 0.6.1. [The longer holds](poor-links.md) were the suspect, and had not been measured alone.

We played each storm's front at 1,000 gateways, with attempts of 3 s. Five times a second, we asked the former neighbors of each dead gateway what kept them from denying it. All figures are simulated.

| Seed 1 | `cuts` | `storm-weather` | `mixed-storm` |
|---|---|---|---|
| Gave up | 30 | 231 | 72 |
| Without the longer holds | 30 | 156 | 61 |
| Without any hold | 1 | 157 | 54 |
| Seconds a death, until it is a suspect | 0.5 | 2.7 | 1.7 |
| In its trial | 2.0 | 2.7 | 2.9 |
| Held | 2.1 | 2.8 | 1.8 |
| In a view, or just out of one | 0 | 0.2 | 0.3 |

So the suspect was guilty of two storms, and `cuts` had another cause: each heal looked like a block. Holds are all of `cuts`, `fades` and `sites`. But they are under a third of the other two.

- **`storm-weather`** takes 6.0 s from a death to its denial with no hold at all. A request gives up if its feeder has an undecided death for 10 s on end, so each second costs about 35.
- **`mixed-storm`** has 42 of those 54 give up while every dead member can be denied. Their searches are too slow for an attempt, as on a feeder of radios.

## A false hold cost 9 s of deaths

A hold of 5 s kept every loss that came until 3 s after its end. In a front, one false sign so delayed 9 s of deaths.
But a gateway that has echoed directly since a block began is on this side of it. Ties and holes already went by that.

| Each row includes those above | `cuts` | `sites` | `fades` |
|---|---|---|---|
| Before | 30 | 25 | 30 |
| A hold spares such a loss | 14 | 22 | 3 |
| A heal ends the holds, and a relay that has just returned is no witness | 6 | 19 | 3 |
| One returning gateway explains all that a relay carries | | 0 | |

A *heal* is two given-up neighbors that echo directly again, in the same run, after more than a fade. The promises give a heal 30 s.
Only keeping the ways from beginning holds then left 20 in `cuts`, since the first signs come before the first echoes.

At first each date's hold was also told and repeated apart. `pair-is-blocked-one-way` then denied in 6 replays of 24, against 2. With one date for all that were told, it was 3.

## Holds in a storm that is under way

Beside slow links, several silent gateways begin a hold with no word at all. It must be long after a calm, since the far end of a pair may be missed seconds after those behind it.
But in a storm that is seconds old, all neighbors nearby are being watched. Such a hold is then *brief*: it has the length of 0.6.1, and is not stretched. Nor is any other stretched past the deadline then, below a round trip of 1 s.

| Variant | `storm-weather`, seeds 1 and 2 | Of 56 replays among poor links, deny | Of 15 pairs in bad weather, deny |
|---|---|---|---|
| Before | 231 | 3 | 7 |
| No stretch | | 17 | |
| A stretch only from 0.65 s | 277, 105 | 4 | |
| Always brief, and dated by the first accuser | 145, 73 | 4 | 10 |
| Brief in a storm | 238 | | |
| And never past the deadline | 153, 107 | 2 | 12 |
| **And that only in a storm** | 163 | | 8 |

The price is a block that begins in the middle of a storm, among slow links. Its first wait is that of 0.6.1 again.

## Polls

A poll asked only neighbors, and a gateway that is blocked alone is often blocked from just those. So it always had a proof of a tie, and any false second completed it.
Polls now ask anybody in the views, and also about the hidden gateway, which may be another that is blocked alone. Gateways on slow links poll too. One whose poll shows that it is blocked alone begins no hold.

A poll has a flag, so it is no accusation, and no word of the asker. The exception for small fleets is gone.

| Phase of trouble at 1,000, seeds 2 to 4 | Late, of 4,692 | Fleets with a false tie |
|---|---|---|
| Before | 313, 165, 737 | 2 |
| No proof counts unless a direct neighbor fails the poll | 160, 171, 528 | 2 |
| **Wider polls** | 466, 554, 26 | 0 |

So the false ties went, and false extensions took their place. At 300 gateways, 119 of 3,071 were late on seeds 11 to 16, before the polls changed.

## Two denials

**A district fades as its block begins.** Its first sure sign came 2.5 s into the block, just after the verdicts. Word of the pair's far end had come at 1.5 s.
Such word now begins a hold of 3.6 s, if it comes through just one way, and a direct try has failed.

| It counts | Fleets that deny | `fades` gives up |
|---|---|---|
| Never | 3 of 20 | 3 to 9 |
| At once | 0 of 24 | 27, 35 |
| Only after 1.5 s of silence | 2 of 24 | 28, 46 |
| At once, for [a pause of 1.75 s](patches/false-holds-pause.patch) | 0 of 8 | 36, 28, 7 |
| At once, with the direct try sent twice | | 32 |
| **Once it has come twice** | 0 of 30 | 7, 9, 30 |

We first blamed lost tries for the false ones. They were the dead, each heard once just before its end.
A busy district had the same race with no fade. Of six such fleets of 1,000, four denied before, and none does now.

**The only way fades as a storm begins.** The word came in time, and nobody lodged a veto. A joiner gets none, and tells nobody when it is acknowledged. So for up to a sweep, its neighbors still took it for one.
That word now counts for 1.5 s. The one storm of 400 that denied no longer does.

## As it stands

| Gave up, 0.6.1 and now | Seed 1 | Seed 11, which is fresh |
|---|---|---|
| `fades` | 82, 9 | 136, 22 |
| `sites` | 81, 8 | 35, 34 |
| `cuts` | 13, 13 | 21, 5 |
| `storm-weather` | 131, 142 | 123, 152 |
| `mixed-storm` | 60, 88 | 10, 31 |

One change earlier, seed 1 had 31, 41, 2, 163 and 69, which shows what luck can do. `storm-random` then gave up 4,608, and 5,235 on a later build, against 4,238.
On seed 1, `mixed-storm` has three violations against none, and `cuts` marks 1,681 answers against 1,406. No storm has a false denial.

No search of the scoreboard denies in more runs than on 0.6.1, and the saved cases do in 14 replays of 384, against 36.

## What is left

[A later page](brief-holds.md) mends `mixed-storm`, and tries a hold that ends with its cause.

- **`storm-weather` and `mixed-storm` are far from 50 and 20,** and still worse than on 0.6.1. Holds now add 0.5 to 1.3 s to a death there. The first needs quicker trials in weather, and the second quicker ranges among radios.
- **One false hold still reaches most of a fleet of 1,000,** and can cost a front 25 requests. So `fades` and `sites` swing between 0 and 40. A hold that its witness could withdraw was not tried.
- **False extensions** make most of what is late in trouble at 1,000. Any two gateways second each other, whatever moment each means.
- **A pair in bad weather** was denied in half of the fleets, and [now is in one of twenty](pairs-in-weather.md).
- **A district that restarts behind a lossy pair** was denied in 3 of 14 fleets. That [had another cause](bugs/n-returning-district-is-acknowledged-too-soon.md#behind-a-lossy-pair) than we thought, and is mended.
- **`black-start`** has its slowest damaged feeders take 3.8 s, against 2.6 on 0.6.1. No hold begins in its first 70 s, and it was not traced further.
- **Nothing was deleted.** No part that was switched off here proved spare.
