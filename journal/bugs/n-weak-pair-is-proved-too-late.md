# As a block begins, gateways behind a slow or narrow pair are denied for seconds

Status: open.

## Found by
The model that mended [the lasting denials](r129-tied-district-is-denied.md), in the simulator and with the strict checker.

## How it shows
Only one pair of neighbors ties a district to the fleet, and one of the two has a round trip of 2 s or a link of 64 kbit/s. In 6 of 11 fleets each, running gateways were denied, nearly all for requests of the block's first 8 s.
Among many poor links a single bridge can be as late: `rare/narrow-bridge-among-poor-links` denied in 6 replays of 11, and in all 11 on 0.6.0.

## Cause
The near end hears only the far end, and so testifies for nobody behind it. The proof of a tie must cross the weak link several times, and comes after the wait for a slow bridge has ended.

## Tried
The small side now tells the large one as soon as it is stranded, and word rides on every Sync. With a narrow pair that took denials from 128 to 20. With a slow one it took them from 87 to 76.
Not tried: holding all losses for as long as a slow suspect's own trial. That is over 9 s at a round trip of 2 s, in every storm that takes such a gateway.

## Test
`TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins` is expected to fail.
