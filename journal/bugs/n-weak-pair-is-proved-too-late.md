# As a block begins, gateways behind a slow or narrow pair are denied for seconds

Status: open. It is mended for round trips of up to about a second.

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

## What is left
An end at 2 s is sought only after three missed tries, so the first word of it can take 8 s. The hold ends at 7.5 s, since every storm that takes such a gateway pays it, and P9 allows 10 s for all of a denial.
A model tracing refusals also saw a district on links of 64 and 128 kbit/s, blocked one way but for a pair, denied in 7 simulated fleets of 14. That is not traced.
Not tried: seeking it after one missed try. By calculation, loss alone would then start the long wait in most storms.

## Test
`TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins` may fail at 2 s.
