# The mass rejoin has not been shown at 60,000

Status: open. It is shown at 24,000.

**Found by** a model that compared the journal with the brief.

**How it shows.** `rejoin` and `black-start` have never been simulated to their end at 60,000, and one run of `black-start` at 16,000 broke P9.

**Cause.** Their traffic [grows faster than n log n](../simulator.md#mass-joins-and-cold-starts), mostly for the roster.

**Done.** `fernlab sweep rejoin --gateways 24000 --seed 3901`, on the core of 0d917d4, took 57 minutes on one core, and 4.2 GiB. It kept every promise.
Nobody was denied or evicted, 5 requests gave up, join p99 was 5.3 s, and repair took 1.2 s. No gateway held over 821 pointers.

**Not tried.** There were no cores for `black-start`, or for the present core at that size. By that run, `rejoin` at 60,000 needs about 15,000 CPU-seconds.

**Test.** `TestABlackStartKeepsEveryPromise` is marked as expected to fail, but no run that is quick enough for a test has shown the bug.
