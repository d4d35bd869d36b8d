# One deadline for each lost gateway

## The problem

A block and a power cut look alike until word can have crossed the slowest way. So 0.6.1 *holds* several losses beside a slow gateway, and spreads that word.
A hold named nobody, and lasted for the age of its own cause plus 3 to 5 s. Every other loss then waited that long.
One gateway that had been blocked for 20 s thus had unrelated deaths refused for 24 s, and one relay's false alarm held a fleet of 16,000.

A review found this by switching the holds off. In the simulated phase of trouble at 300 gateways, late requests fell from 998 of 3,071 to 79. But 7 of 84 replays of the hard cases then denied the living.

## The rule

- A hold keeps a loss for at most 8.3 s after that loss's own first missed try.
- Only *news* extends it, and only for the losses of the same moment. News is word of two gateways that fell silent then, or of one that is slow and so may be the end of a pair. A side that is cut off needs none.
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

## What is still late

- Ranges of a feeder with several deaths, each of which waits 8.3 s for a slow neighbor. P8 forces that.
- A feeder with a death and a gateway that flaps. An attempt needs both the denial and a moment of light.
- Two gateways that are blocked singly, and are neighbors, prove a tie. Deaths within seconds of that need an inquest, and take 15 s.
