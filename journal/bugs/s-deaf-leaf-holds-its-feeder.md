# A leaf that could send and not receive had its feeder refused for good

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
Its slow tries kept a lease alive, and it answered no call.

## Cause
Any try renewed the lease.

## Fix
Of the tries that say that the leaf hears no host, only the first in a row gets a lease. The rest are answered, but are no sign that the site works either. So hosts that no leaf hears become unsure.

## Cost
None.

## Tried in vain
Giving an unproved run no lease at all was weighed. A leaf with 30% loss would then need three datagrams in a row to get one, in place of one.

## Test
`TestALeafThatHearsNoHostHoldsItsFeederUpNoLongerThanALease` and `TestHostsThatNoLeafHearsDenyNoneUnmarked`.
