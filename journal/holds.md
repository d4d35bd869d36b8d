# One deadline for each lost gateway

## The problem

A block and a power cut look alike until word can have crossed the slowest way. So 0.6.1 *holds* several losses beside a slow gateway, and spreads that word.
A hold named nobody, and lasted for the age of its own cause plus 3 to 5 s. Every other loss then waited that long.
One gateway that had been blocked for 20 s thus had unrelated deaths refused for 24 s, and one relay's false alarm held a fleet of 16,000.

A review found this by switching the holds off. In the simulated phase of trouble at 300 gateways, late requests fell from 998 of 3,071 to 79. But 7 of 84 replays of the hard cases then denied the living.

## The rule

- A hold keeps a loss for at most 8.3 s after that loss's own first missed try.
- Only *news* extends it, and only for the losses of the same moment. News is word of two gateways that fell silent then, or of one that is slow and so may be the end of a pair. So is a neighbor that answers through a relay, while its own neighbors do not. A side that is cut off beside a distant gateway needs none.
- One gateway's word goes two hops. It spreads from where it meets a second gateway's, or a gateway that has word from across. An extension needs a second extension.

No field is new. A hold that is longer than the deadline is an extended one. A single witness sends its id, and a count of hops that 0.6.1 does not pass on.

## What was tried

The review's prototypes, on its seeds 11 to 16:

| Variant | Late, of 3,071 | Denying runs of 84: unmarked, marked |
|---|---|---|
| 0.6.1 | 998 | 0, 0 |
| No holds | 79 | 7, 7 |
| Each loss waits for its own slowest way | 73 | 5, 6 |
| A hold names one id | 212 | 4, 4 |
| A deadline, and no extension | 148 | 2, 2 |
| A deadline, and news of two | 319 | 0, 0 |
| And a first word over a slow way is no news | 131 | Not run |

Then, in this order. Each row includes those above it, unless it was dropped. One unlucky fleet moves a figure by 100 or more.

| Step | Late, of 3,233 (seeds 31 to 36) | Late, of 3,177 (41 to 46) | Slow pairs that deny |
|---|---|---|---|
| 0.6.1, by the review | 1,082 | | 0 of 8 |
| The deadline, and a second witness | 156 | | |
| No holds at all, for comparison | 129 | | |
| No veto without proof from a distant gateway | 70 | 351 | |
| Those whom a tie hides are no news, and a gateway that is blocked alone tells of no tie | 51 | 214 | **4 of 8** |
| One slow gateway, or any with a slow way, is news | | | 1 of 28 |
| Word of a distant gateway counts once its echo is overdue | 512 | 151 | 0 of 28 |
| Only a slow gateway itself is news, none after a fade of one's own, and an extension needs two witnesses | 190 of 3,760 | 140 of 3,718 | 0 of 48 |

- **Most of what was still late was no hold.** A distant gateway that saw three neighbors accused had all its neighbors vetoed without proof. That veto began 5 s after the deaths, was renewed once, and so ended at 11.3 s. The trials and the holds already wait for that gateway, so it is gone.
- **The prototype denied behind a slow pair.** Only the far end can be heard of within 8.3 s, so there is never news of two. The saved cases and 240 runs of `walls` did not show that. `TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins` did.
- **The troubled gateways were the false witnesses.** One that flaps loses everybody, and then hears of them through others.
- **One hop is too few for a single witness.** Behind a healthy pair under load, only the outer end sees the block before the verdicts. With one hop, 3 of 6 such fleets denied, and 2 of 28 once a gateway with word from across could second it.
- **A hold shrank on slow links.** Its time in transit was taken off what was left, and not added to its age. After three slow hops a hold of 4 s covered losses of up to 2 s.
- **Holds that cover only their own moment lost.** They cannot be merged, so they overflowed the list, and went round for ever: 321 late against 184, and six times the CPU.
- Keeping a word for 1 s past its end, not 3, gained 0.1 s of the median. It was not searched for denials, and was dropped.

## Holds that also mend denials

Traces of the denials behind weak pairs showed word from across in time, and no hold that went by it. Each change was replayed on seeds that deny.

| Change | Before | After |
|---|---|---|
| Pleas of two gateways about two others begin a hold. Loaded districts behind a healthy pair, among 400 | 3 of 14 deny, and 2 on 0.6.1 | 0 of 14 |
| Word that a loss answers, later than a fade could explain, holds the others. Seeds 8100495 (`walls`) and 8200108 (`ties`) | 5 of 8 | 1 of 6 |
| One gateway's testimony keeps a tie that stands. Seed 77410048001, with or without a mark | 4 of 4 | 0 of 4 |
| A loss that began just before the witness's waits as long, and a detour with two hidden is news. A narrow district that is blocked one way | 4 of 7, and 2 of 14 before the deadline | 2 of 14 |

These lost:

- **Shedding relayed repair that has waited 3 s** left 1 of 4 denying on that seed. Keeping the tie did better.
- **Any word from across, even as others answer again,** took `sites` from 19 give-ups to 78, and `cuts` from 10 to 48.
- **Word that shows no answer** mended seed 77410038025, which then denied without a mark in 0 of 3 replays, not 4 of 4. But it held a deaf feeder for over 10 s, and `fades` gave up 261. Counting it only beside a slow link had 5 of 6 deny again.
- **Word of one that many still hold, or that was long relayed,** had a block between three and three hold up another feeder.
- **Letting one gateway's word of another extend a hold,** or letting a gateway with such word second an extension, doubled the late requests in trouble, and mended no denial.
- **Pleas in place of the relay's own sign** had 3 of 35 loaded districts deny. Both stay.
- **Pleas to a narrow way** left 3 of 3 denying on seed 77410038025, and were dropped.

These changes cost time in trouble: seeds 41 to 47 have about 260 late of 3,718, against 140. Other changes to the core came in between, and took seeds 1 to 7 at 200 gateways from 154 to 341 by themselves.

As it stands, seeds 1 to 5 at 200 gateways have 122, 93, 228 and 135 late of 2,261, on four shifts. Release 0.6.1 had 638 of 1,314 on the first three.

## Holes, stranding and bridging stay

An earlier ablation on 37 runs had found no gain in them. Without all three, 12 of about 850 fresh runs denied the living, against 2 of 420 with them. Those seeds, and a few more, were then replayed 8 times each:

| Switched off | Runs of 128 that deny | Without a mark, over 20 s into the block |
|---|---|---|
| Nothing | 10 | 0 |
| Holes | 19 | 8 |
| Stranding | 17 | 0 |
| Bridging | 11 | 1 |

Holes cover a block whose tie is never proved. They still paid once a tie was kept by one testimony: 5 of 27 replays denied late without them, and none with them. Stranding prevents marked denials on the small side.
Bridging is the doubtful one. Without it a saved case denied once in 8 replays, so it stays until a larger sample decides.

Holes had one false cause, which made most of the give-ups in `fades`. A gateway that was heard at the end of a wide fade, and then died, opened holes for as long as vetoes named it.
Dropping that cause took one seed from about 64 give-ups to 20, but had 2 of 14 replays deny behind a narrow bridge. A local hold in its place had 2 of 21. So it now counts only in a loss's first 3 s, and none of 21 denies.

## At 1,000

Requests that gave up, on seed 7, with attempts of 3 s. One seed moves by a third or more with any change.

| | 0.6.1 | The deadline | All of this page |
|---|---|---|---|
| `fades` | 64 | 64 | 43 |
| `sites` | 25 | 19 | 43 |
| `cuts` | 11 | 10 | 30 |

The last column also has other changes to the core. In `sites`, relays begin over 100 false holds, probably as sites return. That is the next thing to mend.
The deadline left `mixed-storm` and `storm-weather` as they were, at 45 and 84. The review's rules without holds had the same.

## The searches, as it stands

| Runs that deny the living, with or without a mark | 0.6.1 | Now |
|---|---|---|
| 24 replays of the four seeds with poor ties | 12 | 6, all of seed 77410038025 |
| Of those, over 20 s into the block with no mark | 3 | 0 |
| 84 replays of the hard cases | 0 | 0. Two have a refusal, against none |
| 60 fresh `walls` | Not run | 0 |
| Half the fleet on 0.6.1: 40 fresh `walls`, and 14 `ties` | Not run | 0 |

Six fresh fleets of 300 (seeds 51 to 56) have 226 of 3,089 requests late in trouble. Half of the dead are denied within 8.8 s.

## What is still late

[A later page](poor-links.md) mends the false ties and the relays' false holds, and lengthens holds among poor links.

- **False ties are most of it,** and come in about one fleet of four. A gateway that is blocked alone has a proof of its own, and meets a second where two such are neighbors. Deaths near that moment need an inquest, and take 15 s, or for ever if no way is named. Not tried: ending a tie whose gateways answer through many different relays.
- Ranges of a feeder with several deaths, each of which waits 8.3 s for a slow neighbor. P8 forces that.
- A feeder with a death and a gateway that flaps. An attempt needs both the denial and a moment of light.
- In `sites` and `cuts`, the keepers that wait longest have no tenure, or too young a one.
