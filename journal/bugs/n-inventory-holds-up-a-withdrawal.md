# Reloading a large inventory kept a withdrawn token working

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
After `SIGHUP` with an inventory of 26 MiB, a deleted token worked for 15 s, where 5 are promised.

## Cause
One goroutine read both the secrets and the inventory.

## Fix
The inventory has its own.

## Cost
None.

## Test
`TestASlowInventoryDoesNotHoldUpAWithdrawal`.
