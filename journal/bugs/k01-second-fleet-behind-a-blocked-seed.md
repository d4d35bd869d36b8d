# Newcomers behind a blocked seed founded a second fleet

Status: fixed.

**Found by** the fault search (wide seeds 31084875, 31102403, 31171854 and 30002538). A model traced it, and wrote the first form of the fix.

**How it showed.** Gateways joined in a chain, and one was blocked from its only seed. Those who came through it founded a fleet, and the two fleets denied each other with no mark.

**Cause.** A silent seed was given up after 15 s. Only the gateway that had it marked its answers, and its few relayed knocks went through neighbors drawn at random.

**Fix.** A newcomer that has reached none of its seeds founds no fleet, and a byte at the end of Standing tells those who wait with it. They warn `silent_seed`.
It also lends the seed's address to up to 12 neighbors, who knock themselves. A loopback address is not tried on another machine.

**Cost.** A new fleet in which no gateway is seedless or among its own seeds [waits 45 s, and is then marked](n-no-founding-while-all-seeds-are-dead.md) while such a seed is silent. See also [the measured costs](../denial-costs.md).

**Tried in vain.** Holding up every founder failed P2 in 6 of 3,000 wide runs. A mark alone would not do, since the real fleet denies the false one's members too.

**Test.** `tenure/stranded_test.go`, `contact/borrow_test.go`, `TestNewcomersThatWaitForASilentSeedSaySoAndJoinOnceItAnswers`, and the cases `founders-both-blocked-*` and `few-relayed-knocks-*`.
