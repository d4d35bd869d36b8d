# The audit refuses files with IPv6 addresses or SIM numbers

Status: open.

## Found by
A tester of the fixes to the audit. It is in no release.

## How it showed
A column with `fd12:3456:789a:1001::1`, `8944 1000 3012 3456 781` or a build hash gives exit 2, and asks for `--column`. Release 0.4.0 audits such files.

## Cause
The search for ids beside remarks, `idWord` in `audit/others.go`, takes four groups out of a longer run.

## Fix
None yet.

## Cost
None.

## Tried in vain
Nothing.

## Test
None yet.
