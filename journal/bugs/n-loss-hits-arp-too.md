# Loss that hit ARP too got a running gateway denied

Status: fixed.

**Found by** a model testing the core on real agents, with 30% of all frames lost each way.

**How it showed.** Unmarked denials in short episodes, 5 in 9.6 gateway-hours. With the same loss of IP packets alone there were none.

**Cause.** The gateway and its router each recheck the other's link-layer address about twice a minute. At this loss all three rechecks fail one time in eight.
Nothing then passes that way until a question is answered, which is asked once a second and fails half the time. A verdict took its tries to be lost independently.

**Fix.** A neighbor that has stated loss gets one second for each question that the odds of a verdict need: 5 s at 12% of its tries, and 15 s from 25%.
It stays in views for that much longer too, and no other gateway's verdict cuts the wait short. A gateway probes all its neighbors when its loss reaches 25%, since the far ones' figures were up to a minute old.
By calculation, a silence of over 15 s follows one recheck in 200,000. That is about once in 40 days of unbroken 30% loss, and under once in a million probes.

**Cost.** A gateway that dies in bad weather is denied after up to 16 s, not 4 s. Until then requests for it, and for its feeder, say retry. See [the measured costs](../arp-costs.md).

**Tried in vain.** Scaling the wait by the stated figure alone. One neighbor's old 25% gave a verdict after 9 s, and the rest adopted it.
`MSG_CONFIRM` spares the gateway's rechecks, and speaking up covers the router's. Dropping the wait for those two is safe [only on a steady machine](../allowance.md#arp): on others, a lost carrier still makes the gateway ask across the loss.

**Test.** `TestALossyLinkThatLosesItsRouterForSecondsGetsNobodyDenied`, and two rows of `TestHowAChallengeEnds`.

On real agents the finder's script denied nobody, but nor did the build just before the fix, in 900 s with quick rechecks. So ARP was also dropped for 8 s at one end of a lossy link.
That got 6 of 6 gateways denied before the fix, and none after.
