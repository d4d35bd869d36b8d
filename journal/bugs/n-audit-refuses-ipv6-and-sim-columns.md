# The audit refuses inventories with a column of IPv6 addresses or SIM numbers

Status: fixed.

## Found by

A tester of the outage record and the audit, on real agents.

## How it showed

It exits 2 and asks for `--column`, for cells such as `8944 1000 3012 3450 789` or `2.4.1 (build 9f3c2ab17e44d0c1)`, and for IPv6 addresses. 0.4.0 audits the same files.

## Cause

It came with [the search for ids among words](n-audit-ditto-marks-and-remarks.md). `idWord` takes four groups out of a longer run, and a word with spaces does not count as decimal.

## Fix

An IP address is no id, and four groups out of a longer run [give only a note](n-audit-passes-grouped-ids.md), unless they nearly match an audited one. Digits in groups count as decimal. An id after other words asks for `--column` only if it nearly matches one, or has five zeros in a row. Otherwise it gives a note.

## Cost

In a fleet with random ids, one that follows other words in another column gave only a note. [It is now looked up](r032-audit-passes-a-mentioned-id.md).

## Tried in vain

Nothing.

## Test

`TestAColumnOfAddressesOrSIMNumbersStopsNoAudit` in ways/audit.
