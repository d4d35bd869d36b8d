# A watch kept a leaf's old address while a site was deaf

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
One site lost the carrier, and slow leaves restarted at new addresses. Synced watches and the history kept the old ones.

## Cause
A check took the first word of a lease, and not the newest.

## Fix
A check asks both sites, and takes the newest word. An earlier run counts only if it answers a call, as a twin.

## Cost
A check asks two hosts in place of one.

## Tried in vain
Nothing.

## Test
`TestAWatchGivesTheNewestRunThoughADeafSiteHasTheLast`.
