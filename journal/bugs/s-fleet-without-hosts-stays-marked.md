# A fleet that had given up its hosts stayed marked

Status: fixed.

## Found by
A model that tested the fixes of leaves on real agents.

## How it showed
The leaves were retired or made members, and the hosts restarted as members. `range 0/0` and `outage 0/0` then exited 3 for good.

## Cause
Only a host took an id off the list of leaves, or a retired host off the list of hosts.

## Fix
Once every host is gone or retired, members do: the retired, and each its own id. One that lacks a majority does not.

## Cost
In such a fleet, each member looks through the list at each audit.

## Tried in vain
Nothing.

## Test
`TestAFleetThatHasGivenUpItsHostsMarksNothing`.
