# Constraints on directory names that are not critical are ignored

Status: open.

## Found by
A model that listed the known bugs.

## How it showed
A gateway starts with a certificate whose subject its root excludes.

## Cause
[Only critical ones are read](../chains.md), which is how RFC 5280 has a CA write them.

## Fix
None.

## Cost
None.

## Tried in vain
On paper: both earlier releases take such a chain, so to refuse it could stop a running fleet at its upgrade.

## Test
`TestConstraintsThatAreNotCriticalAreHeeded` is marked.
