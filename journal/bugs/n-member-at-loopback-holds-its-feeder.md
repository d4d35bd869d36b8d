# A member that is bound to loopback gets its feeder refused on other machines

Status: fixed.

## Found by
A model that was given the fix for K37 to try and break.

## How it showed
In a fleet of 30 on one machine, one listened only on loopback. A gateway on a second machine joined, and got retry for that one's feeder for as long as it asked, in 4 fleets of 4. Nobody warned.

## Cause
From reading: only a gateway with a neighbor on another machine drops those at loopback. The member's own neighbors keep and report it, and the second machine drops such reports whole.

## Fix
Another machine in any view counts too, and so does a query from one, for an hour. So all who are asked about the member drop it, and it warns that it cannot be reached.

## Cost
Such a member leaves the fleet until it is given another address.

## Tried in vain
Nothing.

## Test
`TestASideLinkConfinesOnlyWhileTheFleetReachesBeyondIt`.
