# Where ICMP is blocked, the later purges of a rollback are refused

Status: open.

## Found by
A model that compared the changed tests with their old forms.

## How it showed
With no word of closed ports, `fernmoor-next` cannot be purged once another gateway has purged it. Two cases of a test had allowed that, until their fixture was made to report every port closed.

## Cause
[The guard](n-upgrade-guards-third-look.md) takes only a closed port as proof that a gateway runs no new agent. Silence could be a firewall with a switched gateway behind it.

## Fix
None. `FERNMOOR_FORCE=1` goes on.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAStepIsRefusedUntilTheWholeFleetHasTakenTheOneBefore`, whose two cases are expected to fail without ICMP.
