# A torn first line made the outage list incomplete for a day

Status: fixed.

## Found by
The recorder's search, while its disks tore sectors.

## How it showed
In simulation. The power failed while the outage file's first line was rewritten. The agent took records for lost, though none was.

## Cause
Any damage to that line counted as a loss.

## Fix
The records are synced before the line is written. So a line that is wrong only in its count and sum is passed over, if every record is sound.

## Cost
A file that has such a line and is also cut exactly between two records passes for whole.

## Test
`TestAFirstLineThatAPowerCutHasTornLosesNothing` in runtime/ledger.
