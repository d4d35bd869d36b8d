# A repeated goodbye had a watch report a running gateway down

Status: fixed.

**Found by** a tester of the core's fixes, on real agents.

**How it showed.** A watcher's link was out for 9 s. Meanwhile a neighbor stopped, and was acknowledged at a new address. The watch then said `down`, and `up` under a second later, in 6 trials of 7.

**Cause.** [The fix for gateways that move together](n-gateways-that-move-together.md) repeats a goodbye for 15 s, and the watch took it for news.

**Fix.** A repeated goodbye is a message of its own, `Gone`, and only ends the trial of the old run. It is not sent once the id is acknowledged elsewhere.

**Cost.** One kind of message, which 0.4.0 skips. A watcher that missed the goodbye gives the reason `silent`, as it did before.

**Tried in vain.** A flag on the goodbye. Watchers of 0.4.0 skip the flag and take the goodbye, and the same tester saw that in 4 trials of 12.

**Test.** `TestAGoodbyeThatIsRepeatedLateDownsNoRunningGateway` failed on all its 12 seeds.
