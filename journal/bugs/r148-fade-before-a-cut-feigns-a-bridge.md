# A wide fade before a cut has the dead refused

Status: open. The refusals no longer last, and the seeds that were played keep every promise. But 1 to 3% of a storm's requests still give up, against almost none with no fade.

## Found by
A model testing storms, in the simulator and on 400 real processes (row 148).

## How it showed
A district lost its power, a quarter of the feeders faded for 1.2 s, and a third of the districts was then cut off. At 1,000 gateways, 1,400 to 2,800 of 16,000 requests gave up, until the run ended.

## Cause
One hearing between the fade and the cut proved a block. Vetoes then lost their dates when they were lodged and while they were queued, and so renewed one another.

## Fix
A veto keeps its true age. A crossing opens holes only for 3 s beyond its last first-hand word, plus twice the time for which such word has come. A bridge says that it sees a wall only while it still hears the accused. A narrow gateway's silence strands nobody but its accuser.

| Gave up, seeds 1 to 3 | |
|---|---|
| 0.6.0, by the tester's report | 2,818, 1,373, 2,604 |
| True ages, by that report | 381, 279, 328 |
| and ties, for which a stranded gateway's word counts | 1,169, 2,102, 1,112 |
| **and the shorter proofs** | 262, 153, 565 |
| and a gateway's own stranding ends as early | 249, 153, 351 |

Those seeds guided the work, and five fresh ones (2986, 6584, 8767, 9255 and 9868) show less gain from the shorter proofs. Real processes were not played.

| | Gave up | Runs that broke a promise |
|---|---|---|
| 0.6.0 | 2,800, 3,402, 2,677, 1,116, 1,952 | 4 |
| True ages | 1,184, 804, 1,039, 867, 566 | 0 |
| And the shorter proofs | 800, 615, 602, 1,207, 664 | 0 |
| **And word that says how long it was queued** | 515, 155, 532, 381, 329 | 0 |

The false ties came from word of a gateway beyond the cut, which a narrow radio's queue had kept for up to 9 s. Such word now carries that time, also through a second helper, and proves nothing unless it left after the first direct try.
One jammed radio on this side also kept holes open in the whole fleet. A gateway that several neighbors still hold no longer does.

## Cost
It was measured only [together with ties](../ties.md).

## Tried in vain
The last row. It fails `TestWordFromAcrossACutHoldsLongerAsTheCutAges`, which guards against a denial behind a full bridge, so the right answer won.
Opening no hole around a single lost gateway after 5 s gained about as much as the rule about holders, and failed `TestABridgesVetoCoversTheHoleThatItReachesInto`.

## What is left
A true hearing between the fade and the cut still opens holes, and swamped radios renew them with gateways that they no longer hear. They stand for 9 to 15 s. Not tried: opening holes only on testimony that is newer than the direct tries, which behind a narrow bridge may come after the verdicts.

## Test
`veto/age_test.go`, `veto/false_test.go` and `veto/date_test.go`. `TestAFadeBeforeACutGetsNothingRefused` may fail for requests of the first 30 s.
