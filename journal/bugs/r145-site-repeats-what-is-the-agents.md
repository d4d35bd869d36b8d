# `--gateways` repeated for each row what belongs to the agent

Status: fixed.

## Found by

A model testing tokens, sites, DNS and metrics. Another tested limits.

## How it showed

Opening the API shut out the other rows' local programs. Idle clients made saves fail. Twenty gateways with one API and an inventory took 550 MiB.

## Cause

TLS was decided row by row, the limit on connections left out the gateways' files, and every row kept a record. By reading, the log's quota, the history's readers and the survey were also for each row, and clients got the memory of a single gateway's agent.

## Fix

All those go by the whole agent, and a failed accept closes an idle connection. Only rows with an API keep a record, so the twenty take 47 MiB. [Each of those still has its own](r145-each-api-of-a-site-keeps-a-record.md).

## Cost

A row that gets an API later has no history of the time before.

## Test

`TestEveryRowsLoopbackStaysPlainBesideTLS`, `TestIdleClientsLeaveASiteItsFiles`, `TestOnlyRowsThatCanBeAskedKeepARecord`, `TestASitesLogHasOneQuotaOfRefusals`.
