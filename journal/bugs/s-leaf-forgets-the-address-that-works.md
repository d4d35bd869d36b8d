# A leaf forgot the address that reaches a site

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
Leaves reached their hosts only at their seeds' addresses. After a host's return, all lacked that site for up to an hour, and each restart took 15 s.

## Cause
The address that had answered was dropped with the site, and the seeds were tried only hourly.

## Fix
Wide and slow tries go to both addresses. While a site has not answered in this run, the seeds that are no known host's are tried too.

## Cost
Twice the slow tries, where the two addresses differ.

## Tried in vain
Nothing.

## Test
`TestALeafThatReachesItsHostsOnlyAtItsSeedsComesBackToThem`
