# False walls, and vetoes that came too late

## The problem

With [named vetoes](vetoes.md), `mixed-storm` at 1,000 gateways gave up four times as many requests as on 0.5.0. Weak bridges still got the living denied, and verdicts were about to fall from 3.2 to 2.3 s.

We logged what held each keeper in the last second of every request that gave up. Seed 369182, and 369183 for `fades`:

| Storm | Gave up | A hole's veto | A bridge took no denial | A named veto alone |
|---|---|---|---|---|
| `mixed-storm`, first 68 s | 1,577 | 917 | 169 | 34 |
| `sites` | 564 | 497 | 5 | 1 |
| `fades` | 523 | 313 | 4 | 65 |
| `cuts` | 172 | 105 | 2 | 14 |
| `storm-weather` | 2,316 | 579 | 7 | 57 |

None of these has a bridge. In `mixed-storm`, 30 of 3,959 vetoes told of a wall, and each such word spread to all who had lost a neighbor. There were two sources:

- A weak gateway added up the chance complaints of different accusers, and took word from just before a death for an answer. Its lease was 15 s.
- A gateway that came back from a lost site or a cut heard everybody again, while they still lacked each other. That needs no weak link, so our first guess was only half right.

## The rule

[Pleas and testimony](pleas.md) have since replaced the bridge's part of it.

**A wall needs both ends, and its word is brief until it has lasted.**

- The bridge must have been in touch with most of its neighbors as the accusations came, and have heard the accused after them. Gateways that state slack or lag do not count.
- The receiver must itself have presumed one of the named dead, before the bridge heard it.
- A hole then stands for 1.75 s plus its age, and is passed on for no longer than that. A name stands for 5 s plus the bridge's slack. Only a swamped bridge's grows, and only where the gateway stays out of reach.

So a false sign is cheap, and the signs can be keen enough for a quick verdict.

## Each step

Requests that gave up in single runs, cut after the deaths: `mixed-storm` at 60 s, `fades` at 55 s, and the others at 45 s. *Hard* is denials in replays of eight cases of weak bridges.

| Step | `mixed-storm` | `sites` | `cuts` | `fades` | Hard |
|---|---|---|---|---|---|
| Before, as above | 1,577 | 564 | 172 | 523 | 10 of 40 |
| The receiver must have lost the gateway. Ages are true, and the untried are named apart | 638 | 232 | 57 | 185 | 1 of 32 |
| The bridge must have held both ends throughout | 560 | 29 | 22 | | 9 of 32 |
| Gateways with slack do not count, and leases grow at the receiver | 416 | | | | 11 of 48 |
| Two accusers of any kind will do. Restarted neighbors are handed the vetoes | 433 | 39 | 14 | | 1 of 48 |
| A full link shows in neighbors that are heard and do not echo | 428 | | | 351 | 0 of 24 |
| But only after a quarter of a second | | | | 178 | |
| *Verdicts become quicker, by other changes* | 219 | | | | 0 of 32 |
| Any bridge acts on two accusers | 232 | 33 | | 50 | |
| A quick one only if the accusation is repeated | 186 | 19 | | 76 | |
| Young holes are brief | 235 | | | 33 | |
| A late trial lodges nothing anew | 182 | | | | |
| A lease includes the slack, and a hole knows the wall's age | 180 | | | | 1 of 16 |
| A weak bridge names all for one lasting block | 205 | | | | |

Above the line in italics, the hard cases ran with a fade of 1.55 s, to preview those verdicts. `mixed-storm` varies by about 25 with luck.
Of those 180, under 10 touch a veto, and of the 205 about 40. The rest wait for trials, for the views of slow neighbors, and for what follows the last view.
In `sites`, 15 of the last 17 came from an origin that was itself off the air.

## Weak bridges

| What the trace showed | Fix |
|---|---|
| A bridge with a round trip of 3 s named a far neighbor by word so old that its lease had run out | It also names the *untried*, from the first sign against them |
| A link that had just narrowed dropped the bridge's own vetoes, for 15 s | A swamped bridge lets its queue drain before every veto |
| A full link passed nothing from one neighbor for 5 s | A swamped witness vouches for 5 s more |
| A restarted gateway gained tenure between two renewals | It is handed the vetoes |
| Those who gained a range knew nothing of its distant witness | The quick side lodges for that one, as it presumes the death |
| A bridge with 8 datagrams a second missed one renewal | The lease includes its slack |
| A good bridge's proof by views took longer than a verdict of 2.3 s | A repeated accusation is proof enough |
| The bridge's neighbors on the far side died | It also tells strangers that call it |
| A weak bridge had one neighbor on the far side, and so never three pairs | It names all once that dispute has lasted 5 s. With a round trip over 1.2 s, three accusations will do |

Before that last fix, 9 of 1,580 fresh runs of `walls` denied, 2 of 300 with half the fleet on 0.5.0, and 1 of 200 of `bridges`.
[K36](bugs/k36-bridge-denies-healthy-gateways.md) has what is left.

## What failed

- **Judging more strictly at the bridge alone** cured the storms and denied behind weak bridges. A full link shows too little for a strict test.
- **Lodging for a distant witness at every presumption** held dead radios for 20 s, since other radios began their trials that late.
- **Vouching for as long as a swamped bridge holds a neighbor** refused a death beside a wall for over 30 s.
- **We meant to make the package smaller.** Several special cases went, but the fixes added more: it grew from 880 to about 1,090 lines.

## Excused denials in `sites`

They had risen from 119 to 311. In the first 45 s of seed 369182 there were 443, and in 437 the target's site was off the air during the request. In the other 6 it had been back for under 3 s.
0.5.0 refused such requests, because of its false walls. So the rise is in answers that P8 allows, about gateways that nobody could reach.
