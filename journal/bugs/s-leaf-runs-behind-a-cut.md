# A retired leaf that ran behind a cut stayed retired

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
A center that was cut off from the hosts retired a dark leaf. That then ran for 40 s, and died. After the heal the complete outage list lacked it.

## Cause
A host held a run against a retirement only while the lease lasted.

## Fix
A host keeps when any run of a leaf last surely ran, and holds each retirement against that by the members' rule. Its disk keeps that for the last 96 leaves that have returned or ended, among its neighbors' sightings.

## Cost
Eight bytes a lease. If every host restarts before the heal, only those 96 and what a center has seen are left.

## Tried in vain
Nothing.

## Test
`TestARetiredLeafThatRunsAndDiesBehindACutIsRetiredNoMore` and `TestAHostThatRestartsBehindACutStillKnowsThatARetiredLeafRan`.
