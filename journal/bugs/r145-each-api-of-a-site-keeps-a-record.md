# Each row of a site that has an API keeps a whole outage record

Status: open.

## Found by

A model testing odd files and limits.

## How it showed

With an inventory of 60,000, a record took 15 to 27 MiB, where the manual says under 1 for a gateway.

## Cause

A record goes by one gateway's watch.

## Fix

None. A record outside the rows' folders was planned, and not built, because reading the code showed three obstacles:

- **Each row's history has its own cursors.** One history for all would end the cursors that readers hold of the other rows. After a rollback, 0.6.1 would read each row's folder, which would lack every event since the upgrade. So each row must go on writing its own history, unless we give up one of those promises.
- **The list has one point of view.** Whether it is cut off is one field, which every watch sets. A revoked row's watch would mark the others' list. So one row must feed it at a time, with a handover when that row fails, and all rows' watches must go through that row.
- **A folder in doubt goes by its row's lineage.** A shared record would need its own.

What would keep every promise is one list and one watch in memory, written to each row's files. The ledger would then have to track what is unsaved for each of them. That saves the memory, but no disk.

## Tried in vain

[One row kept it for all](../patches/site-one-recorder.patch). A model that tested this found three worse bugs. Revoking that row blinded the others. Ranges wider than the picture lost their dates. And an upgrade, a restore or a late disk could choose another row, and so hide the history.

## Test

The last check of `TestOnlyRowsThatCanBeAskedKeepARecord` is expected to fail.
