# Links that repair fills

## The problem

`shared-channel` at 1,000 gave up 6,073 requests on seed 71001, and broke P9 1,053 times. A returning feeder offered its channel 383% of its rate, and a returning radio over 200%.

We counted each channel's load by message, every 2 s, at 400 gateways. Then we played the same storm with a link for each gateway, and still counted by feeder.
Even with no queue to lose datagrams, a storm's repair comes to about 8 s of a channel that has 33 kbit/s a member, and the return to 10 s. With the queue, a death cost 2.5 times as much, and a join 3.5 times.
So pacing alone cannot keep P9 at 17 kbit/s a member. Either repair gets cheaper, or lookups go before it.

## What was kept

- A gateway that returns to a fleet sends no referrals to those it wants. On a link that is slow or still unknown, it challenges six at a time, and on a slow one repeats no try within a second.
- Relayed tries are rare to and from a joiner on a narrow link. One whose own rate paces it takes a jam's ceiling no sooner than others.
- Among jammed neighbors, a gateway sends no copies, gathers its news, and puts off its trains. Those had been 59% of a channel as the jam began.
- A gateway does not introduce a slow neighbor if it is about as slow itself.

These are single runs of `shared-channel` at 400 on seed 71002, which has 23 kbit/s a member. Each row adds to the one above. Differences of a fifth are noise.

| | Gave up | P9 | Join p99, s | MB |
|---|---|---|---|---|
| Before | 1,650 | 263 | 42 | 128 |
| The rules for joiners, and fewer trains | 1,177 | 172 | 32 | 100 |
| Gathered news, and fewer introductions | 1,065 | 128 | 32 | 93 |
| No copies | 1,020 | 119 | 31 | 87 |
| As merged, beside other changes to the core | 989 | 98 | 29 | 83 |

The join p99 of `mixed-storm` at 1,000 stayed at 17.6 s, on seed 369182. Its slowest radios take 10 s until all in range hold them, often waiting for another joiner or a lost view. They then wait 7 s for a tenure's timer.

## Repair that yields: better in a jam, worse in weather

[This patch](patches/full-links-yield.patch) halves repair's rate whenever several echoes in a row are 100 ms late, and leaves lookups unpaced. In it, `base.X` and `base.V` read switches from the environment.
These runs are on an earlier core, which broke P9 300 times on that seed.

| | `shared-channel`: P9; repair | `storm-weather` at 300: gave up |
|---|---|---|
| Without it | 300; 35 s | 145 |
| All traffic is slowed | 379; not within 40 s | |
| Only repair is | 404; not within 40 s | 2,619 |
| The same, with no introductions of the jammed, which P8 needs | 10; 38 s | |
| The same with them, and never under 2.2 kB/s | 48; 35 s | |
| The patch: it stops after 4 s without a prompt echo | 179; 33 s | 383 |

The channel's load then stays near 100%, which is the aim. But weather delays every echo too, and no passive reading told the two apart. A gateway would have to know that its channel is shared.
It could learn that while idle, by timing a probe that leaves during an adjacent neighbor's train, and keep it on disk. That was not built, and is the next thing to try. [A later design](shared-channels.md) yields without it.

## What else failed

- Shorter waits between a search's tries among jams: 177 violations against 119.
- A quicker cut of the ceiling on links that trains had shown to be fast: 144. With unpaced lookups and keepers that call suspects too: 131.
- The window on every link made joins on field links up to a second slower. It now opens once echoes are prompt.
- No referrals from newcomers took the last of 260 first joins to 11.5 s.
- No tests of relayed paths while a deep queue drains had 14 seeds of 50 refused, against 2.

## Deep queues

`TestASteadyLoadIsAnsweredBehindADeepQueue` failed on a few seeds in 60, for three reasons.

1. A train holds a narrow link's echoes for 400 ms. On a fast network all its neighbors then doubted it, and their helpers sent it 100 datagrams. Its first tries now lie 250 ms apart.
2. As a queue fills, nearly all echoes come by relay, and those were not timed. Timing them took the slowest drain of 40 seeds from 28 to 24 s, and none was refused. As merged, they are timed only while the link is busy.
3. A keeper began a round only every 3 s for a jammed neighbor, which is a client's whole attempt. That rest now comes only before a repeated call.

A link that has narrowed is also measured if only its downlink is busy, and again soon if a train gives no reading. Still, `TestRadiosThatNarrowUnderACrowdLearnTheirRate` fails on 2 seeds of 8, before and after.

## Where it stands

These are seeds 733101 to 733105 at 1,000 gateways, with attempts of 3 s. No run denied or evicted a living gateway, and each repaired within 29 s.

| | Seeds that kept every promise | Gave up | Violations |
|---|---|---|---|
| `black-start` | 5 | 0 | |
| `slow-radio` | 5 | 0 to 3 | |
| `links-random` | 4 | 0 to 8 | Seed 733102: 1 of P4 and 7 of P9, not traced |
| `shared-channel` | 0 | 433 to 3,628 | 30 to 896 of P9, and none of P4 |
