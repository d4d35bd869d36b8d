# Each row of a site that has an API keeps a whole outage record

Status: open.

## Found by

A model testing odd files and limits.

## How it showed

With an inventory of 60,000, a record took 15 to 27 MiB, where the manual says under 1 for a gateway.

## Cause

A record goes by one gateway's watch.

## Fix

None. It needs a record outside the rows' folders, that any row's watch can feed.

## Tried in vain

[One row kept it for all](../patches/site-one-recorder.patch). A model that tested this found three worse bugs. Revoking that row blinded the others. Ranges wider than the picture lost their dates. And an upgrade, a restore or a late disk could choose another row, and so hide the history.

## Test

The last check of `TestOnlyRowsThatCanBeAskedKeepARecord` is expected to fail.
