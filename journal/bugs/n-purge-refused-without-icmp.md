# Where ICMP is blocked, the later purges of a rollback are refused

Status: fixed.

## Found by
A model that compared the changed tests with their old forms.

## How it showed
With no word of closed ports, `fernmoor-next` cannot be purged once another gateway has purged it. Two cases of a test had allowed that, until their fixture was made to report every port closed.

## Cause
[The guard](n-upgrade-guards-third-look.md) takes only a closed port as proof that a gateway runs no new agent. Silence could be a firewall with a switched gateway behind it.

## Fix

[A purge leaves a trace](n-switch-passes-a-purged-gateway.md) with its neighbors. Whoever has purged found nobody switched, and none can have switched without it since. So once the new fleet has such a trace, a gateway whose unused ports are silent too holds nothing up.
With real packages and ICMP dropped, all 10 purges of a rollback passed.

## Cost

A purge that was forced leaves the same trace, so after one a firewall can hide a switched gateway from the later purges.

## Tried in vain

By reading: an agent that has given up no neighbor for silence cannot rule a firewall out, since `back` restarts it.

## Test

`TestAStepIsRefusedUntilTheWholeFleetHasTakenTheOneBefore`. The fleets of its two cases now have the trace that a real purge leaves. Their old forms, which cannot be told from a firewall, are in `TestIfNobodyHasHeardOfARemovalOnlyAClosedPortShowsIt`.
