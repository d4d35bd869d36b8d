# Gateways that thawed together reported a running gateway down

Status: fixed.

**Found by** a tester of the core's fixes, on real agents.

**How it showed.** Three of eight agents were frozen for 8 s, while a neighbor restarted and was acknowledged. At the thaw their watches said `down`, and `up` under a second later, in 4 trials of 7.

**Cause.** Each read the old goodbye from its socket. Its own watch ignored that, but it passed the goodbye on to the other watchers, who take an answer for fresh.

**Fix.** A goodbye that is read within 2 s of a stall is not passed on. A second tester then showed the same for one that was read just before a freeze or a fade. So a gateway also forgets it when it has no tenure.

**Cost.** A real goodbye in those 2 s reaches watchers only by the other ways, or shows as `silent`. A thawed agent of 0.4.0 still passes it on.

**Tried in vain.** Nothing.

**Test.** `TestGatewaysThatThawTogetherPassOnNoOldGoodbye` and `TestAGoodbyeThatWasHeardBeforeAnOutageIsNotPassedOnAfterIt`.
