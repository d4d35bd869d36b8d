# Starved machines hold up answers about others

Status: open.

**Found by** the lab's sweep `starved`, and by a model that paused real agents beside a storm.

**How it shows.** A feeder is paused for 4 s, and the 30 gateways beside it die meanwhile. Ranges of the dead were refused for 10 s, 9 of 177 on real agents, and in five simulated runs of six.
In `starved` at 1,000 (seed 8801, attempts of 3 s), 2,992 requests gave up, with 2 violations of P9, and repair took 31 s (1b308e1).
Just before [the pacer measured under lag](k65-repair-misses-its-bound-on-mixed-links.md) that was 5,269 and 48, and repair did not end within the phase. We did not find which change helped.

**Cause.** When two neighbors begin to lag, every suspect gets 8 s more, since it may share their machine. A feeder that wakes from a pause states a lag.
The checkers also grant P9's exception of 20 s for any second starved gateway, where the core grants it only for a neighbor. That is unchanged.

**Tried in vain.** Ending that allowance once no neighbor lags (e1f7b65) took the longest wait to 6.7 to 9.4 s in the six runs.
It was reverted: a process can stop long after its machine's others have recovered, and the wait is what keeps that one from being denied.

**Test.** `TestAPauseBesideAStormDoesNotHoldUpTheDeadFeeders`, which is expected to fail.
