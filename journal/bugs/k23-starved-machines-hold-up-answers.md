# Starved machines held up answers about others

Status: fixed.

**Found by** the lab's sweep `starved`, and by a model that paused real agents beside a storm.

**How it showed.** A feeder is paused for 4 s, and the 30 gateways beside it die meanwhile. Ranges of the dead were refused for 10 s, 9 of 177 on real agents, and in six simulated runs of six.
In `starved` at 1,000 (seed 8801, attempts of 3 s), repair once did not end within the phase. It has ended since [the pacer measures under lag](k65-repair-misses-its-bound-on-mixed-links.md), though we did not show that to be the reason.

**Cause.** When two neighbors begin to lag, every suspect gets 8 s more, since it may share their machine. A feeder that wakes from a pause states a lag, and the 8 s ran on after all had said that it was over.

**Fix.** Once no neighbor lags, such a suspect gets what one that lags alone does: 3 s, or two of the turns that P8 asks for. The tries that were put off are then sent at once.
While any neighbor lags, or the judge does, the wait is as before.

| Longest wait in each of 20 simulated runs | Median | Worst |
|---|---|---|
| The allowance ends with the lag | 5.8 s | 10 s |
| It falls to 3 s | 6.4 s | 10 s |
| That, and the tries are sent at once (chosen) | 5.8 s | 6.4 s |

**Cost.** A process that stays stopped for over 6 s, after all others on its machine have recovered, can be denied. That is its own outage by P8, and it could be denied after 11 s before.

**Tried in vain.** Taking the lag back by a probe, and forgetting relays that were learned on waking. Neither shortened the wait.

Real agents gave 0 refusals in 177, and the slowest took 8.7 s. Those that get almost no processor for half a minute are [still slow to repair](k06-agents-on-full-cores-denied.md).

The checkers grant P9's exception of 20 s for any second starved gateway, as P9 words it. The core grants it only for a neighbor.

**Test.** `TestAPauseBesideAStormDoesNotHoldUpTheDeadFeeders`.
