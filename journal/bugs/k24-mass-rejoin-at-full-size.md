# The mass rejoin has not been shown at 60,000

Status: open. It is shown at 32,000.

**Found by** a model that compared the journal with the brief.

**How it shows.** `rejoin` and `black-start` have never been simulated to their end at 60,000, and one run of `black-start` at 16,000 broke P9.

**Cause.** Their traffic [grew faster than n log n](../simulator.md#mass-joins-and-cold-starts), mostly for the roster, which [has been redesigned](../roster-spread.md).
`black-start` now keeps every promise at 8,000. At 60,000 it [refused nearly all ranges for 35 s](../cold-start.md#at-60000-black-start-refused-ranges-for-35-s), since newcomers kept rosters from being trusted. That is mended.
On real sockets, `storm` and `rejoin` at 60,000 [overloaded 320 cores](../full-size.md).

**Done.** `fernlab sweep rejoin --gateways 32000 --seed 3902`, on the core of 5fbade75, took 53 minutes on two cores. It kept every promise.
Nobody was denied or evicted, 3 requests gave up, join p99 was 6.3 s, and repair took 1.4 s. No gateway held over 767 pointers. The core of 0d917d4 did as well at 24,000.

**Not tried.** By that run, `rejoin` at 60,000 needs about 16,000 CPU-seconds.

**Test.** `TestABlackStartKeepsEveryPromise` is marked as expected to fail, but no run that is quick enough for a test has shown the bug.
