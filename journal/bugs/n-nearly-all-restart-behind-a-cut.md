# If nearly all behind a cut restarted, their outages were exact, and as long as the cut

Status: fixed.

## Found by
A model testing the outage record on real agents, which saw it once.

## How it showed
Among 32 real agents, 8 were cut off for 70 s, and 7 of those restarted in the middle. `outage --history` gave each an exact outage of 69 s, in no gap.

## Cause
Only two gateways that had kept running counted as a sign of a cut. A watch could not tell a new run from one that it had missed.

## Fix
One survivor of a long silence is now enough for those that fell silent with it. And a gateway tells its watchers whether it joined over about 30 s ago, in a spare bit. A run that is first seen with that bit is not `witnessed`, and has an `after`.
With one survivor or none, no such outage was exact any more.

## Cost
A district that runs for 30 s before its backhaul returns has outages with `~`, as does a gateway that died within 10 s of another's long fade and returns with it.
With no survivor, a restart in a cut's last 30 s is still dated at the heal, as is any on an earlier release. The start is then the loss of sight, as for [one that is cut off alone](n-lone-cut-is-dated-as-a-death.md).

## Tried in vain
Nothing.

## Test
`TestReturnsFromACutThatNearlyAllRestartedInAreNotWitnessed` in runtime/ledger, and `TestOnlyARunThatBeganLongBeforeItIsSeenIsSenior` in protocol/watch.
