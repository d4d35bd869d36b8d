# Junk in a gateway's memory undoes a retirement

Status: fixed.

## Found by
`TestJunkDoesNotLast`, in CI, once other changes had moved the simulator's luck.

## How it showed
After the memory of 99 gateways was scrambled, one of 500 retirements was undone in every copy.

## Cause
A host keeps the leases of its earlier runs, which can put a retirement in doubt. Sightings have a check against junk, and that list had none.

## Fix
It has one now. A list that fails it is dropped before it is used or saved.

## Cost
One hash for each such lease at each audit, which was not timed.

## Tried in vain
Nothing.

## Test
`TestJunkDoesNotLast` showed it by chance, on its second seed. The fix adds a field, which moves that luck too, so `TestScrambledLeasesRaiseNoDoubt` aims at the list.
