# An agent refused an inventory that ends in a count of rows

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
With psql's `(4 rows)` as the last line, the agent and `enroll --inventory` exited 2. Release 0.6.0 and the audit read that file.

## Cause
Our change that spares an agent the audit's entries. The count was compared with the number of those entries.

## Fix
The reader counts rows by itself.

## Cost
None.

## Test
`TestAnAgentReadsADatabasesExportAsTheAuditDoes`.
