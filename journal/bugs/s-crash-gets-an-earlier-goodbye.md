# A leaf's crash got the reason of an earlier run's end

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
With two hosts a site, a leaf was restarted soon after its first start. Each later crash was recorded as `left`, or as `power`.

## Cause
A seed kept the first run's goodbye for good, and a check took the reason from any host.

## Fix
Each word to a watch names its run. A goodbye counts only if no other run has been heard since, by a host or by the watch.

## Cost
Six bytes in a word of no lease.

## Tried in vain
Nothing.

## Test
`TestACrashDoesNotGetTheReasonOfAnEarlierRunsEnd`.
