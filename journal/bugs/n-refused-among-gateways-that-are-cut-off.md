# Short requests were refused for good where most other gateways were marked

Status: fixed. No release had it.

**Found by** the fault search (garbage seed 74, in 4 of 300 replays), after the first form of [K8's fix](k08-first-denials-of-a-cut-unmarked.md).

**Cause.** A collector and then its origin each waited 2 s for a better denial, and then needed the doubted one again. A request of 3 s ended first, and each retry began anew.

**Fix.** Only the origin waits, for at most two thirds of its time, and it keeps the reports that it doubts.

**Test.** `TestAShortRequestAmongGatewaysThatAreAllCutOffIsAnsweredInTime`. The replays now pass, 300 of 300.
