# A member that is no longer trusted floods every ten minutes

Status: fixed.

## Found by
The author of [the fix for stuck gateways](n-stuck-gateway-floods.md). A second reader, a model, split it from that page.

## How it showed
In the simulator, a member restarts with the group key, and with a certificate that the others do not trust. Over five minutes it sends 11 times an idle gateway's traffic in a fleet of 13, and 17 times in one of 21. That is within P5's budget, but it never ends.

## Cause
The others shun it for ten minutes. Each time that this lapses, it is heard again, and tries them all. In a large fleet it would go on to ever new gateways, which was not measured.

## Fix
Whoever finds its certificate untrusted tells it so. After 30 s of refusals with no join, it gives up the group key. They need no signature, but [the first must come under that key](n-strangers-refusals-keep-a-gateway-out.md). While refusals go on it sends no knocks, and one greeting in 5 s.
A shunned run is no longer heard again after ten minutes. It is only asked for its certificate.

| Bytes a second that it sends, after ten minutes | Among 13 | Among 61 |
|---|---|---|
| With shunning that does not lapse | 1,070 | 3,040 |
| It also gives up the key | 960 | 2,930 |
| And spaces its greetings | 800 | 2,300 |
| And stops knocking | under 600 | 53 |

My guess was that the lapse caused the flood. Most of it was an isolated gateway's ordinary knocking.

## Test
`TestAMemberThatIsNoLongerTrustedSendsNoMoreThanAStuckNewcomer` and `TestAMemberThatIsNoLongerTrustedSendsNoMoreInALargerFleet` in lab/run/sim.
