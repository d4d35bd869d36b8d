# The mass rejoin has not been shown at 60,000

Status: open. `rejoin` now keeps every promise there on real sockets, but `storm`, in which 12,000 return at once, does not.

**Found by** a model that compared the journal with the brief.

**How it shows.** On 150 virtual machines of four cores, [the last two runs of `storm`](../full-size.md) gave up 55 and 4,343 requests, and had 4 and 50 late answers.

**Cause.** Traffic [grew faster than n log n](../simulator.md#mass-joins-and-cold-starts) for the roster, which [has been redesigned](../roster-spread.md). Then [vetoes fed on lag](../busy-or-starved.md), which is mended too.
What is left goes with machines whose hosts withheld half their CPU or more. In the worse run, 98% of the requests that gave up were about gateways on two such machines.
Four in five were for one popular feeder that starved and then died, so its trials probably allowed for the 20 s that it had stated.

**Mended in part.** With [the rules for slow machines](../slow-machines.md), a simulated storm of 1,000 beside two of them gives up 44 requests in place of 168.
A machine that gets a turn every 2.2 s now drops its dead, but takes 26 to 39 s over the last. `TestASlowMachineDropsTheDeadThatOthersHaveCondemned` reports any that are left after 30 s.

**Not tried.** Passing a query about the dead on to a keeper that already has its verdict.

**Test.** `TestABlackStartKeepsEveryPromise` is marked as expected to fail, but no run that is quick enough for a test has shown the bug.
