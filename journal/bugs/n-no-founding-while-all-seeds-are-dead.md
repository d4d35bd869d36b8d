# Newcomers whose seeds were all dead never founded a fleet

Status: fixed. It came with [K1's fix](k01-second-fleet-behind-a-blocked-seed.md), and was in no release.

## Found by
The fault search (wide seeds 52000124, 52000544, 36200280 and 36200536, as broken repair).

## How it showed
Two gateways that had never been in a fleet reached each other, and the only seed of one had moved. They stayed unacknowledged for good.

## Cause
A seed that is dead looks like one that is blocked, behind which the real fleet would be denied.

## Fix
A newcomer gives its seeds up after 45 s, in which up to 12 neighbors have tried them too. Its word then changes from "wait" to "adrift", which reaches a site of any size. All found the fleet, mark their answers `partitioned` and warn `silent_seed`. The word ends when a seed answers, when it meets a gateway that has counted its fleet, or after a day. It [outlasts its source](n-site-loses-its-mark-with-its-tie.md).

## Cost
Behind a block that no neighbor passes, the real fleet denies the site's members with no mark, as the large side of any split does.

## Tried in vain
Founding after 45 s without that word (the commit "Try founding after 45 s without a seed", reverted). 23 of a site of 24 then denied the real fleet unmarked.

## Test
`TestNewcomersWhoseSeedsHaveAllMovedFoundAFleet`, and `TestASiteThatGivesUpASeedIsMarkedThroughoutUntilTheHeal` with 3, 24 and 200 gateways. With `TestNewcomersThatRestartBeforeFoundingStillWaitForASilentSeed`, the latter replaces a test that demanded waiting for good.
