# The audit passed over a second column of ids, and took a gateway for a total

Status: fixed.

## Found by

A model testing the fixes of the audit.

## How it showed

With the columns `id` and `Partner`, the partners were neither audited nor mentioned. The row `0101000000000002 (spare),Total` was left out as a total. Both exited 0.

## Cause

Other columns were looked at only if they had a usual name, and a cell with a remark counted as words.

## Fix

A full id in another column, which no row audits, makes the file ambiguous: the audit asks for `--column`, and with that adds a note. Feeders are excepted, and so are numbers of 15 digits outside the file's districts, as an IMEI is. A row whose id cell holds an id among words is never a total.

## Cost

One more pass over the file. An inventory with a column of other 64-bit serial numbers needs `--column`.

## Test

`TestRowsThatCouldHideAGatewayAreReported` and `TestOtherColumnsStopNoAuditIfTheyHideNoGateway` in ways/audit.
