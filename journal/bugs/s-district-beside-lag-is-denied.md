# A blocked district is denied if it, or its only way, is short of CPU

Status: open. It is several times rarer than it was.

## Found by
A model that tested the core on real agents. The model that worked on slow machines wrote the simulated search.

## How it showed
A district of 16 behind a healthy bridge stalled for 0.2 to 1.2 s at a time. It was denied in 5 real blocks of 5, from 5 to 14 s in.
In the simulator, 20 of 160 gateways keep one way, and some run only every 0.6 to 1.45 s.

## Cause
Lag excuses the signs that begin a hold or prove a tie, but puts off the verdicts by less. Word through a way that lags takes several of its turns, and only that way's own neighbors know of its lag.

## Fix
[Flanks](../flanks.md) mended the real case. They also have these rules for lag, of which the first three hold only at a gateway that does not lag itself:

- A loss that lagged waits for its flanks, as among poor links, and then for one more turn. A heal would otherwise release it while it is stalled.
- A suspect that a lagging neighbor still lists counts as hidden, for 1.5 s and six times that lag, up to 7.5 s. That is not so in a storm that is under way.
- Any veto that rests on a hearing counts as word of a hidden gateway, and lasts longer beside a laggard.
- No date of a direct answer is taken from a laggard or given about one, and a way gives none about those whom others miss.

| Runs that deny with no mark | Flanks alone, of 18 | Now, of 24 |
|---|---|---|
| The way lags | 6 | 0 |
| The district lags | 3 | 1 |
| The way's machine lags, with 20 gateways | 9 | 0 |

Those seeds guided the work, and the changes for slow machines came in between the two columns.

## Cost
`storm-slow-hosts` at 1,500 gave up 18 and 66 requests on its two hardest seeds of four, against 12 and 37 with flanks alone. All of the second rise is the wait for a suspect that a laggard lists: without that it was 25.
Beside a machine that is nearly stalled, false word of hidden gateways goes round, at about six datagrams a second for each gateway that doubts one of them.

## Tried in vain
Four times the lag, in place of six, left denials at 3.8 s where the way's whole machine lagged.
That wait at first lasted up to 8.3 s, grew with its age, and began anew with each suspect. That storm then gave up 202.
With these rules at gateways that lag too, a storm among busy processes had a p99 of 8.4 s, against 6.6, on eight seeds.

## What is left
**It is far commoner where every machine stutters.** A model that tested the core on real agents stopped each of 25 processes for 0.2 s after about each 0.3 s, and blocked 50 of their 250 gateways from all but one pair. Some were denied from about 3 s on, in 4 of 4 blocks on eeb0b438, and in 2 of 4 on the preview.
With stops of 0.1 s, none of 12 blocks denied on eeb0b438. Builds near b928a7f2 denied up to four ids in 5 of 16, on a fuller machine, so [the changes since](../second-word.md) may have made that worse. The marked test does not stop every gateway.

In the runs that we traced on late drafts, denials came 6 to 15 s into the block. There a gateway inside the district passed for a flank, or the word of a hidden one lapsed between two renewals.
A way whose process is overrun had 17 runs of 18 deny before these rules, and was not played again.
Not tried: a proof of a tie that lag only makes longer. Today any lag begins it anew.

## Test
`TestADistrictIsSeldomDeniedIfItOrItsOnlyWayIsShortOfCPU` bounds the rate. The fixes have `busy` and `busy-way` in `TestNobodyInABlockedDistrictIsDenied`, and `veto/flank_test.go`.
