# An agent took row numbers for ids, beside a column `listen`

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
With the columns `id,gateway_id,listen`, a complete list had the ids 1 to 6 as dark, and lacked the dark gateway. Release 0.6.0 read that file rightly.

## Cause
Our rule that a file with `id` and `listen` is one for `--gateways`.

## Fix
That rule holds only if no other column has a name for ids.

## Cost
None.

## Test
`TestAnAgentTakesNoRowNumbersForIDs`.
