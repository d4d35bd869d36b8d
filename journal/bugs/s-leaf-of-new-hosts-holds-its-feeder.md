# A leaf of new hosts held its feeder up for 10 s

Status: fixed.

## Found by
A model that rehearsed a rollout on real processes.

## How it showed
Members became leaves 10 s after the hosts' first start. About 1% of requests took 9.9 s, and some got `retry`.

## Cause
Hosts list a leaf at once, but name themselves to it only once every member knows them. Until then the leaf dropped their calls.

## Fix
It answers any host's call.

## Cost
None.

## Tried in vain
Listing a leaf only once it has answered was weighed. That would add 15 s to the first leaves' join.

## Test
`TestALeafOfNewHostsHoldsNoRequestUp`.
