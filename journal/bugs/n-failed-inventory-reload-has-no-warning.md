# A failed reload of the inventory raised no warning

Status: fixed.

## Found by
A model that read the agent.

## How it showed
After a reload of a file with a bad row, a real agent went on with the old inventory, and only its log said so. Its complete list would lack any new gateway that was dark, and it would not start again.

## Cause
Only the secrets' files raised `bad_file`.

## Fix
So does the inventory, until a reload works.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnInventoryIsTheListAndIsReloadedWhenAsked` in cmd/fernmoor.
