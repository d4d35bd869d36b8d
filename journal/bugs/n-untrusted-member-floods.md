# A member that is no longer trusted floods every ten minutes

Status: open.

## Found by
The author of [the fix for stuck gateways](n-stuck-gateway-floods.md). A second reader, a model, split it from that page.

## How it showed
In the simulator, a member restarts with the group key, and with a certificate that the others do not trust. Over five minutes it sends 11 times an idle gateway's traffic in a fleet of 13, and 17 times in one of 21. That is within P5's budget, but it never ends.

## Cause
The others shun it for ten minutes. Each time that this lapses, it is heard again, and tries them all. In a large fleet it would go on to ever new gateways, which was not measured.

## Fix
None yet. It should stop once it is told, but a refusal is not signed.

## Test
`TestAMemberThatIsNoLongerTrustedSendsNoMoreThanAStuckNewcomer` in lab/run/sim is marked. `TestAGatewayThatIsStuckFloodsNoLinkAndSaysWhy` bounds it at 20 times.
