# A token for one prefix could not list or audit it

Status: fixed.

## Found by
A model testing named tokens.

## How it showed
`outage --history` and `audit` exited 4.

## Cause
Both asked for a wider range than the user's.

## Fix
The history is read only for the range. A refusal names the token's prefix, and the audit keeps to that.

## Cost
One refused request for each stretch that is too wide.

## Test
`TestATokenForANarrowPrefixAuditsThatPrefix`.
