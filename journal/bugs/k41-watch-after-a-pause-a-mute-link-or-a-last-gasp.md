# A watch took an old goodbye, stayed synced while mute, and missed last gasps

Status: fixed.

**Found by** models testing the outage record and its leads, on real agents.

**How it showed.** A watcher that woke from a pause reported a running gateway `down`. One that could hear but not send stayed `synced` for 10 s. With 32 watchers, a seventh of a feeder's last gasps showed as `silent`.

**Cause.** A goodbye that had lain in the socket counted as new. Any datagram counted as a working link. A last gasp has one round's budget, so all members left out the same watchers, and the neighbors that would have told those were dying too.

**Fix.** For 2 s after a stall, a goodbye counts only of a member that has answered since, or inside a fresh answer. A watcher is stale once it has a suspect, and nobody has answered it for longer than a fade. The first goodbyes each carry news for up to 22 watchers, which their receivers pass on. Earlier builds pass it on and understand it, since it is an ordinary `Update`.

That alone left 96 of 512 `silent` on real agents. A member that heard a neighbor's last gasp a moment before its own warning spent its whole budget on that news. It now keeps a quarter back for one round.

Other seeds of the tests showed two remains. With 128 watchers, some `silent` came in 6 seeds of 24: all members had the same eight watchers pass their goodbyes on, and other copies went through the dying.
Each now begins with a watcher at random, and numbers the far carriers apart, which left none in 25.
A mute watcher took up to 4.7 s to go stale, in 2 cases of 200, since it tested its link only once it was accused. It now does at its first unanswered question, and took at most 3.9 s.

**Cost.** For one round after a neighbor's last gasp, a gateway has three quarters of its budget. Beyond about 650 watchers, or on a slow link, some may still see `silent`.

**Test.** `watch/outage_test.go`.
