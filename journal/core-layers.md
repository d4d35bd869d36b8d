# Taking the core apart

## Problem

The core was one type with 282 methods in 48 files. Its own tests entered 30% of it, and the SKIP+ rule could not be read without the storm tactics around it.
Swapping two neighbors, doubling one or sharing a slot left a gateway unstable for good, since neither the scramble nor the audit knew of those.

## Choices

**Move first, change later.** Commit 76e75b3 only moves code. The simulator's records of 19 scenarios at 200 gateways were the same bytes before and after. That caught
the one slip, a field dropped from the Sync, which only `small-budget` showed. A simulated storm took 7.1 s of CPU before and 7.4 s after, as means of seven alternating runs
on a busy machine, where single runs ranged from 6.3 to 8.3 s.

**One record for a neighbor.** The detector could have kept its own sorted list, which would hide its fields better. But two lists that must agree are one more thing for junk to break.
So the record lies in `overlay`, and embeds a part for each layer.

**The rule is a value, and the gateway runs that very value.** A separate model would prove nothing about the code. `overlay.Rule` cannot reach the clock or the random source.
The test plays it over 1.1 million states of four gateways in every order, and 7.6 million graphs of five. Taking out referrals, picks or the heir's place each fails it.
With four gateways only the two ends can be unwanted, so hand-offs never chain there. Every order of five is too many states, so random orders of eight make up for it.

**One kind of candidate, on three shelves.** Leads, lost peers and seeds share one record, one table of transitions and one audit. One sorted slice was not built: every repair
walks the active candidates about eight times, a calm gateway has none, and after a storm it keeps 48 lost peers for good. Over 11 scenarios at 1,000, three seeds each, the worst repair
time moved by 0.2 s at most, and the bytes sent by under 1%.

## One scrambler, outside the core

Each layer had a hand-written method that set its state to junk, and a test by reflection that it had left no field out. That was 400 lines of test code in the product, and a line more for each new field.
Now [one walker](../internal/protocol/coretest/scramble) draws junk by type. Its table names what is spared, each with a reason, and the few ranges that a type cannot tell. The methods were last in the parent of 75ef21f.

It is harsher in most places: every number may be about to wrap, every fraction may be NaN, and every queue gains up to 32 entries. It is milder in one. Junk hints get a place in the address book at random, where the old ones were entered properly.
Two first attempts were the scrambler's own faults: a doubled entry shared its array with the original, and a junk member of a watch seemed to have been told to its clients. No message is altered under its true ticket, which would be a lie.

It found two faults that the old draws had missed. A negative spread made a watcher panic, which is mended. And junk in a neighbor's usual round trip can hide a slow link for over 30 s: the test of that had passed by the luck of its 20 seeds, and fails on other seeds in 56ad384 too.
Beyond those, 5,500 runs of `fernlab chaos --mode garbage --shapes faults` had no failure.

## What scrambling everything found

| Junk | What followed | Change |
|---|---|---|
| A hint with the gateway's own id and an address of the other IP family | It adopted that address and stated it in every datagram, so nobody could answer. With the next row, 54 of 600 runs never repaired | A gateway with no neighbor forgets what it has learned |
| A neighbor that a search missed, in an unsorted set | It became a candidate as well, and was challenged for ever: 23 of 1,500 runs | An echo or the audit removes the candidate |
| A lost peer at a neighbor's address | It was never knocked on, and so never left | The audit removes it |

After these, all of 4,000 garbage runs repaired.

## Heuristics that showed nothing at 2,000

All figures are simulated, with the heuristic and then without it. Unless marked, they are the seconds to exact SKIP+.

| Heuristic | Scenario | With | Without | Decision |
|---|---|---|---|---|
| The next five, and knocking early on a gap that is asked about | `rejoin-at-once`, 60,000 | 13.7; join p99 11.8 | 12.2; 10.4 | |
| | `storm`, 60,000 | 6.1 | 7.3 | Look at each |
| Easing all knocks on a hub's word | `rejoin-at-once`, 60,000, with the new lookups | 15.4; join p99 13.9 | 18.1; 16.0 | Kept. We first deleted it: it showed nothing in the first row, nor alone at 8,000 and 16,000 |
| Sparing the hub | `start-in-star`, 8,000 | 13.7 | 24.4 | Kept |
| Holding news back under a crowd | `storm`, 8,000, two seeds | 5.3, 4.8 | 5.7, 5.7 | Kept |
| Trying an outage's candidates last | `slow-radio`, 8,000, four seeds | 22.6, 23.3, 18.6, 17.3 | 23.2, 22.7, 21.5, 21.8 | Kept on weak evidence, and removed once link rates were known (0d41024) |
| Unpaced echoes | The same | The same | 19.2, 22.4, 18.7, 16.4 | Kept. It is for [starved machines](link-rate.md), which the simulator does not model |
| Screening held candidates | `garbage`, 8,000 | 2.7 | 10.3, and P4 broken | Kept |

Knocking early on a gap went with the old lookups. `slow-radio` under load at 60,000 did not finish in the five minutes that a run was given, so the two heuristics for slow links are
measured only at 8,000. Those two and the held-back news, off together, gave 31.8, 22.9, 26.0 and 21.3 s there.

## Damaged views between slow links

In `slow-survivors` a gateway held some 20 dead candidates for over a minute. They came from its copy of another survivor's view. That copy was damaged, and the whole view had to cross
two links that were losing half their datagrams.

| Option | P2 violations in four runs | Decision |
|---|---|---|
| Before | 4 | |
| A hint that fails is dropped from a damaged copy | 2 | Kept |
| And each try repeats the change of view (5af4798) | 3 | It saved 2% of the bytes in `lossy`, where one run then took 53 s to be exact. Not kept |

Neither made the scenario exact sooner than about 70 s. With no load it takes 20 to 38 s, most of it in the survivors' own verdicts. The rest is the crowd on their links.
