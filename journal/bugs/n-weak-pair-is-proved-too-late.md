# As a block begins, gateways behind a slow or narrow pair are denied for seconds

Status: open. What is left is a round trip of nearly 3 s, and a bridge among many poor links.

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

## What is left
At a round trip of 2.85 s, 1 fleet of 12 denied. The tie's word reached the large side after 15.5 s, with 2.2 s left to hold, and no wait lasts over 15 s. A longer one would also hold every storm beside a single blocked gateway on a slow link.

## Test
`TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins` is marked at 2.85 s, and plain below. `TestANarrowDistrictThatIsBlockedOneWayIsNotDenied`.
