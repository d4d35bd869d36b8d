# The fleet's last leaves marked their feeder for good once they were retired

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
Ranges stayed marked, DNS gave SERVFAIL, and `outage` exited 3.

## Cause
A host withdrew a retired leaf only once it was sure, and it is never sure while no leaf calls.

## Fix
It also does once the leaf has been retired, with no lease, for its keep-alive and 215 s.

## Cost
A leaf that is retired while its carrier is out for longer than that is denied with no mark, until it returns.

## Tried in vain
Nothing.

## Test
`TestTheLastLeavesMarkNothingOnceTheyAreRetired`.
