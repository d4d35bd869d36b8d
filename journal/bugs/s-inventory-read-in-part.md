# A reload took an inventory that was being written

Status: fixed.

## Found by
A model that tried other systems' faults on real agents.

## How it showed
SIGHUP came during an export. 45 of 96 dark gateways were listed, as complete, and no warning followed.

## Cause
Only a write during the read itself was noticed.

## Fix
The file must be left alone for a second, at the start too. A later change of its ids warns `not_reloaded`.

## Cost
A file that was just written takes up to a second longer. An export that pauses for longer is still taken in part, but warns within seconds of going on.

## Test
`TestAnInventoryThatIsBeingWrittenIsReadOnceItIsWhole` in ways/config, and `TestAnInventoryIsTheListAndIsReloadedWhenAsked` in cmd/fernmoor.
