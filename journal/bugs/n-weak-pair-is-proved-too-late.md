# As a block begins, gateways behind a slow or narrow pair are denied for seconds

Status: open. What is left is among many poor links, and is common only where most are slow and jammed.

## Found by
The model that mended [the lasting denials](r129-tied-district-is-denied.md), in the simulator and with the strict checker.

## How it shows
Only one pair of neighbors ties a district to the fleet, and one of the two has a round trip of 2 s or a link of 64 kbit/s. In 6 of 11 fleets each, running gateways were denied, nearly all for requests of the block's first 8 s.
Among many poor links a single bridge can be as late: `rare/narrow-bridge-among-poor-links` denied in 6 replays of 11, and in all 11 on 0.6.0.

## Cause
The near end hears only the far end, and so testifies for nobody behind it. The proof of a tie must cross the weak link several times, and comes after the wait for a slow bridge has ended.

## Tried
The small side now tells the large one as soon as it is stranded, and word rides on every Sync. With a narrow pair that took denials from 128 to 20. With a slow one it took them from 87 to 76.

Losses are now also held while such a gateway is silent too, for four of its round trips, and then for as long as word comes of it or through it. A side that is cut off waits six round trips of a distant neighbor.

| Simulated fleets that denied | Before | Now |
|---|---|---|
| A round trip of 0.85 s | 1 of 11 | 0 of 12, and of 20 on a draft |
| 2 s | 4 of 11 | 2 of 13 |
| 64 kbit/s | 0 of 11 | |

A draft took any long round trip for distance. Jammed radios then had a storm give up three times as many requests, so a full link no longer counts. In a fleet of six it got a request refused, so fleets of up to 16 keep their own long trials only.

Two more causes were traced and mended.

- An end at 2 s is doubted after 5 s, and a call to it took another 2.3 s, which passed the hold's 7.5 s. Its neighbor had heard it long before. So those who doubt it now plead with those who still hold it, and the word comes at once.
- A district on links of 64 kbit/s, blocked one way, was denied from 5.4 to 8.6 s, in 1 fleet of 12. The wait for first word had ended, and the proof's six rounds had not. Each round that brings word now holds the losses for 3 s more. An earlier report of 7 fleets in 14 had other links, and its script was not kept.

At a round trip of 2.85 s, 3 fleets of 24 denied. The tie's word reached the large side after 17 to 20 s, and no wait lasted over 15 s. It now lasts up to 27 s, while two of the lost have been heard of well after they fell silent. None of 40 fleets then denied. The dead near such a block wait as long.

## Traced since
| Seed | Cause | Fix |
|---|---|---|
| 77410038025 | Word of the far end came 3.7 s into the block, and denials at 5.5 s. The far end is blocked one way only, so that word is what a deaf feeder sends too | [Holding on such word](../holds.md#holds-that-also-mend-denials) held every deaf feeder. It now counts only beside a poor link |
| 77410048001, up to 53 s into the block | The pair's queue kept relayed repair for 25 s, so no detour had an answer, and the tie lapsed. The near end still testified, but only to the far end, and a tie took two | One keeps a tie that stands |
| A healthy pair under load, among 400 | The relay saw two pairs only 0.1 s before the verdicts | Two pleas count too |

## Since holds grow among poor links
[Seven more causes](../poor-links.md#denials-among-poor-links) were traced and mended. Seeds 77410038025 and 8200108 are among them.

A district that fades as its block begins, behind a healthy pair, [is mended too](../false-holds.md#two-denials).

## What is left
A block's first seconds. That is no limit: in each trace, word that tells the block from a power cut came within the time that the promises allow. To wait for it always would make every storm take 8.3 s or more.

| Form | Denies | What was seen |
|---|---|---|
| Most links are slow and jammed | `pair-in-a-jammed-fleet`: 3 of 8 replays, and all before | The tie crossed the pair 14 s into the block, 0.7 s after a hold had ended |
| Every link is poor | `every-witness-of-a-block-is-weak`: 1 of 8 and then none of 8, against 5 of 6 before | Not traced again |
| Both ends are narrow, and the far one is blocked one way | `pair-is-blocked-one-way`: 1 of 16, and all before | Not traced again |
| A district on 64 kbit/s is blocked one way | 1 of 20 fleets, as before | The far end's link was not yet known to be narrow, so word of it alone extended nothing |
| Every link is in bad weather, with round trips of 0.65 s and 13% loss | See [flanks](../flanks.md#denials) | [Three changes](../pairs-in-weather.md) and flanks made it rarer. It remains a race, which word that takes 11 s loses |

## Test
`TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins`, `TestANarrowDistrictThatIsBlockedOneWayIsNotDenied` and `TestADistrictThatFadesAsItsBlockBeginsIsNotDenied`. `TestADistrictBehindAPairInBadWeatherIsNotDenied` allows two fleets of ten, and eight cases have a rate in `TestTheHardestCasesKeepThePromises`.
