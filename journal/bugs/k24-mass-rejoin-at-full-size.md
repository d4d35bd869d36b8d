# The mass rejoin has not been shown at 60,000

Status: open. On real sockets there, with four cores to a machine, the last `storm` had 11 late answers or refusals that break a promise, and the last `rejoin` had one.
[The newest runs](../time.md), with certificates and two centers, say what stands in the way. Those below are older.

**Found by** a model that compared the journal with the brief.

**How it shows.** On 150 virtual machines of four cores, [the last three runs of `storm`](../full-size.md#the-final-code) gave up 55, 4,343 and 11 requests, and had 4, 50 and 1 late answers. The last also had a false denial.
The last `rejoin` gave up 9,569, and had 76 false denials, 6,617 late answers and 8,404 refusals that break P9.
All 77 denials were of gateways on one machine, whose host withheld up to 70% of its CPU, and whose probes came up to 11.4 s late. Such denials [have since been reproduced and fixed](r019-overrun-process-is-denied.md) on one machine.

**Cause.** Traffic [grew faster than n log n](../simulator.md#mass-joins-and-cold-starts) for the roster, which [has been redesigned](../roster-spread.md). Then [vetoes fed on lag](../busy-or-starved.md), which is mended too.
What is left goes with machines whose hosts withheld half their CPU or more. In the worst `storm`, 98% of the requests that gave up were about gateways on two such machines.
Four in five were for one popular feeder that starved and then died, so its trials probably allowed for the 20 s that it had stated.

**Mended in part.** With [the rules for slow machines](../slow-machines.md), a simulated storm of 1,000 beside two of them gives up 44 requests in place of 168.
A machine that gets a turn every 2.2 s now drops its dead, but takes 26 to 39 s over the last. `TestASlowMachineDropsTheDeadThatOthersHaveCondemned` reports any that are left after 30 s.

[The rules for an overrun process](../overrun.md) about halve what gives up in a simulated stand-in, end its denials, and spare most of its evictions.

**The denials did not bisect on one machine.** We played `starved` at 100 with 99.5% of the cores stolen, on seeds 1 to 6, in the simulator. The build that denied at 60,000 is no worse there than the one before it.

| | 0.5.0 | 5aeb6939, the build before | ecda2c3d, which denied | 0.6.0 | With ties |
|---|---|---|---|---|---|
| False denials | 417 | 120 | 81 | 81 | 54 |
| Living evicted | 483 | 369 | 364 | 364 | 368 |

The cause was the loop that serves many gateways in one process, which `starved` does not use.

**Not tried.** Passing a query about the dead on to a keeper that already has its verdict.

**Test.** `TestABlackStartKeepsEveryPromise` is marked as expected to fail, but no run that is quick enough for a test has shown the bug.
