# The manual's way to end a mark worked only if every gateway took it

Status: fixed. Only the manual changed. The behavior is a cost of [K8's fix](k08-first-denials-of-a-cut-unmarked.md).

**Found by** a tester of the core, on real agents.

**How it showed.** A fleet of 110 shrank to 48, and 12 were given `expect_gateways`. On two seeds, 4 and 12 of those still marked a range of the whole fleet. On 0.4.0 none did, and none does if all 48 have the setting.

**Cause.** An answer that rests on the denial of a gateway that is cut off is marked, and the other 36 take themselves for cut off for a day. The manual said that, but not what it means for the setting.

**Fix.** The manual and the changelog say that every gateway needs the setting.

**Cost.** After a real shrink, an operator sets it on all, or waits a day.

**Tried in vain.** Nothing. An origin with a stated size could ignore such word, but would then lose the mark where only the denier sees a cut.

**Test.** None is new. K8's tests demand the mark.
