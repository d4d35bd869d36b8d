# Aiming the chaos search

**Problem.** Two ways to make 8ef3dc8 deny a living gateway were found by hand, on real processes, and each worked every time. Over 100,000 searched runs had found neither.
Both need three things to meet: a gateway's own neighbors are briefly deaf, it joins just then, and one of those neighbors is asked. Independent random faults almost never line up like that,
and most fleets had 12 gateways or fewer.

## Plots

Two thirds of clean runs and a third of garbage runs now play one or two plots, on 4 to 63 gateways and their newcomers. The others are random, as before.

| Plot | What happens |
|---|---|
| Die and return | Neighbors are hindered at the death, the return or both |
| Join in a hole | Up to six adjacent gateways die, and up to three new ids join there together. Later a newcomer's nearest neighbors stop |
| Wall off | A living gateway's neighbors are hindered, and others stop |
| Black start | Newcomers join, all lose power, and disks from before that return first |

To hinder is to pause, to fade (with `--vary links`) or to block from the subject (with `pairs`), for 1 to 1.5 s or for up to 16 s (a block, 64 s). It begins up to 1.5 s before or after the event.
The hindered and three others then look the subject up and list its surroundings for 5 s. The plots know only SKIP+ and the bits, so they do not depend on how absence is proved.
They spare one gateway and half of the fleet, and junk stays out of them, since a denial that the checker excuses finds nothing.

On 8ef3dc8's core, `fernlab chaos --vary links,pairs,watchers --seed 70000000`:

| | First seeds |
|---|---|
| A returner is denied by a neighbor that faded for up to 1.5 s | 70001043, 70002438 |
| A newcomer between two dead is left out of a `complete` range, seconds after its join, once its neighbors stop | 70004719, 70008404 |

Of the first 15,373 runs, 211 deny a living gateway and 265 refuse. Wrong answers: 0; breakage or a broken repair: 0; stale watches: 1.
The earlier search, on its first 400 of those seeds, had no denial and 25 runs that refused. The share of refusals has fallen because half as many runs are random, not because the gateways improved.

**Wrong guesses.** The newcomer is still rare, at most 4 runs of the first 15,000.

- We expected it to need a large fleet. It was first found with 11 gateways. What matters is that the deaf gateway is itself asked: by hand, 9 of 32 settings failed then, and 3 when others asked.
- We expected the best victims to be those who knew the dead and would not meet the newcomer. With those as half the choices, denials of any kind fell from 18 in 1,500 to 6 in 1,200. They are now one choice in five.
- The first "wrong answer" was the search's own: a clean stop wakes a paused gateway, which then answers. Plots now cut the power of the paused.

## Cost

A profile of the old search put 90% in the gateways, and under 3% in the checker. Most of it served requests that were aimed at nothing. So plots have one such request a second,
and spend the savings on larger fleets. Side by side on a busy machine, 300 runs took 41.5 s of CPU before and 38.7 s after. Warm-up is 19% of that, and the final quiet 15%.

## Keeping a failure

A seed names a run only until the generator changes, so a run is now a script: text that `--write` prints and `--script` plays.

| Option | For | Against |
|---|---|---|
| A scenario folder | Its reader exists | Seven files of hex ids, a row for each request, and no way to say scrambles or duplication |
| A line for each fault or series of requests, with named gateways (chosen) | A case is 15 to 40 lines, can be written by hand, and is shrunk by dropping lines | A second reader. One list of fields serves it and the writer |

Only the second was built. `--shrink` took runs of 110 to 1,100 lines to 14 to 33. It fails where the denial hangs on one lost datagram in a crowd, since any dropped request changes the luck:
three saved cases are still 340 to 820 lines. Replacing their requests by a steady series made them pass, so they are kept as they were.

Any change to the gateways moves the luck too, so the test plays each case with 16 seeds. On 8ef3dc8 three cases fail with only one of those, and the rest with 3 to 16. A pass of those three says little.
The search, which finds the same kinds afresh, is the real check.

## Walls

The wide search denies the living in about one run of 12,000, which is too seldom to judge a change by. `--vary walls` draws only the shapes that did so: three to six gateways with a block and a slow link, or a survivor that is hard to reach.

## Merges, heals and cold starts

Three faults of 56ad384 were found on real processes, in shapes that the search never drew. Each is now one run in ten, and `--shapes` picks among them.
The shape takes no draw from the run, so `--shapes faults` gives every seed the run that it had in 0.3.0, and a test holds it to that.

| Shape | What happens | Runs that deny the living on 56ad384's core, with `--vary links,pairs,watchers` from seed 1 |
|---|---|---|
| `heals` | A side, mostly of up to a quarter, is cut off for 2 to 20 s and scans the rest throughout. One of it may restart, or newcomers join the rest | 256 of 500. Those that we read all lack the mark, just after the heal |
| `merges` | A second fleet is founded, with up to 8,000 more ids in its rosters. Each then asks about those of the other that have the fewest neighbors in it | 8 of 1,000. Seven are ranges that rest on short rosters once the fleet is exact |
| `cold-starts` | All start with empty disks, through a few hubs, a tree or a chain. In two runs of three, most of every core is stolen meanwhile | 5 of 1,000 |

**What a small fleet cannot show.** On 1,000 real processes, a cold start denied the acknowledged because sorting took 15 s on full cores, and gateways founded their fleet after 5.
With field links and scarce CPU alone (`--vary none`), none of 1,000 simulated cold starts denies anyone. We take it that 60 gateways are sorted within a few exchanges, which the wait for founding allows for, lag included.
It takes a slow link or a block to hold the sorting up. So this shape finds the same kind of fault, and only `make verify` has the case itself.

**Wrong guesses.** The first cold starts had machines that were slow for good, and a fifth never settled, which no promise forbids. The shortage now ends.
A crowd of requests can still keep a starved process waiting for over 1.5 s, as in one run that we saw, though in none of 210 that we measured. Such a run gets twice its longest stall on each deadline, as P1 has it, and no denial is excused.
The eighth denial among the merges was the shape's own. A fleet of two was merged by restarting one, which the other acknowledged before the two fleets had met. With three it is an excused merge, and no protocol can tell the cases apart.
Calling it a merge in the checker would also have excused every return of a lone gateway, so such a pair is now introduced instead.
And a merged fleet with a long roster did not fall idle in the usual 30 s, since it has ids to pass round. It gets 15 ms more for each.
