# A picture's cursor missed an undoing for a gateway that had left the inventory

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
A follower kept the gateway as retired, while a whole picture lacked it.

## Cause
Only a death outside the inventory made the next picture whole.

## Fix
Any change that takes a gateway out of the picture does.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestACursorLearnsOfAnUndoingThatTheInventoryHides` in runtime/ledger.
