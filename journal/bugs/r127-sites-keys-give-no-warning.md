# With `--gateways`, private keys that all could read gave no warning

Status: fixed.

## Found by

A model testing tokens, sites, DNS and metrics.

## How it showed

No `exposed_secret`, and no line in the log.

## Cause

Only a single gateway's credentials were followed.

## Fix

Each row's are, and only that row warns.

## Cost

Three more `stat` calls for each row, every 4.5 s.

## Test

`TestAKeyThatAllCanReadIsWarnedOfByItsOwnRow`.
