# A fleet's size from another network let newcomers found a fleet

Status: fixed.

## Found by
A model that was given related fixes to try and break.

## How it showed
Five gateways from a bench with another network name were installed with their data folders, behind a blocked backhaul. They founded a fleet, and 30 of 30 lookups across were denied unmarked. Release 0.4.0 had it too.

## Cause
The fleet file names no network, so they passed for members of a fleet that was starting again.

## Fix
The size is dropped when the roster is another network's.

## Cost
None.

## Tried in vain
Nothing. A bench with the same network and ids looks like a small fleet that restarts, which is [K4](k04-fleets-whose-only-tie-is-blocked.md).

## Test
`TestTheSizeOfAnotherNetworksFleetIsNotRecalled`.
