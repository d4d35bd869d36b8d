# A short loss of carrier got a running gateway denied

Status: fixed.

**Found by** a model testing the core on real agents, with a switch, a router and real ARP.

**How it showed.** A gateway's port went down for 1.2 to 1.48 s. In 17 of 36 such fades it was denied, unmarked, also after the link was back.

**Cause.** Linux clears its neighbor entries with the carrier (`arp_evict_nocarrier`, on by default), asks again once a second (`retrans_time_ms`), and holds what is sent meanwhile.
So a fade of 1.5 s is a silence of up to 2.5 s, and the verdict came at 2 s. The lab's links have no ARP.

**Fix.** Every wait that covers a fade covers `safety.LongestSilence`, which is a second more. A program cannot change the host's settings, still less its router's.
The stall that ends a tenure stays at 2 s, since older gateways in the fleet give their verdicts then.
Tenure's wait for repair already had a second for the next try. Held datagrams leave when the address is resolved, so that second serves for both, and the wait grows by only 0.1 s.

**Cost.** A verdict takes a second longer, and two where it allows for two fades. See [the measured costs](../arp-costs.md).

**Not covered.** If the first question after the carrier's return is lost as well, the silence lasts 3.5 s. That is two faults, but on a link that loses 1% of its frames it follows about one long fade in fifty.

**Tried in vain.** A whole second more for repair too made joins a second longer (5.99 s against 5.09 s in `storm`), and guards against nothing more.

**Test.** `TestAFadeThatTakesTheCarrierGetsNobodyDenied`, and `TestNoFadeAtEitherEndOrBothEndsInAVerdict`, now with 2.5 s.

On real agents, fades of 1.44 s got 5 of 10 gateways denied before the fix. After it none of 30 were, at 1.3 to 1.44 s, over IPv4 and IPv6.
