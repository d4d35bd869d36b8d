# A plain storm had a new fleet of 60 mark its answers

Status: fixed. It was in no release.

## Found by
A model that [checked this release](../check-0.7-first.md) on real agents, in 5 runs of 12.

## How it showed
Twelve of 60 gateways lost power under load, 12 s after the fleet had started. Up to a sixth of all answers were then marked `partitioned`. Twelve simulated fleets that had been started as exact did not show it.

## Cause
We logged each count in nine real runs, of which four had marks. Two things added up.

- 27 of the 48 survivors remembered a size of over 60, and up to 70. They had estimated it by bits before their rosters were built. The later counts were exact, so they no longer erred the same way.
- The count without suspects fell as low as 29 with the roster's help, and 34 by bits alone. Probably that is since views which are being repaired lack some of the living, and the roster takes those for gone.

Our first guess was the rule that leaves outdated views out. It made no difference.

## Fix
A size that is up to a third more than a short roster allows is lowered to that. The count without suspects is the larger of the two counts.

These are the gateways that counted under three fifths of the fleet at some moment, in those nine runs, worked out from the logs:

| | Size as remembered | Size of at most 60 |
|---|---|---|
| With the roster | 31 | 4 |
| By bits | 15 | 3 |

With both changes, none of 11 real runs had a mark.

## Test
`TestANewFleetRemembersNoMoreGatewaysThanItsRosterHas`. No test fails without the second change.
