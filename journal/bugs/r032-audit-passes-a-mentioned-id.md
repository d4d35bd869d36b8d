# The audit exited 0 over a dead gateway that a remark named

Status: fixed.

## Found by

It was the known price of [accepting SIM numbers](n-audit-refuses-ipv6-and-sim-columns.md).

## How it showed

`replaced by ID` gave only a note.

## Cause

The text alone cannot tell a random id from a checksum.

## Fix

The audit asks the fleet about ids in remarks and titles. One that looks like the fleet's must be found. In a fleet with random ids any does, unless most rows have one in that column. Others must only not be known as silent.

## Cost

A remark about a replaced gateway gives exit 2, unless `--column` is given. In a column with over 1,000 such numbers, only those that look like ids are asked about.

## Tried in vain

Suspecting every mention failed a healthy fleet for a district's number in the title, or for a column of serial numbers.

## Test

`TestNoAuditPassesOverADeadGatewayThatItsFileMentions`.
