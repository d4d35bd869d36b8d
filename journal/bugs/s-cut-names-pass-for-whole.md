# A list of names that 0.6.1 had cut short passed for whole

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
After an upgrade and two blackouts, a restore undid a confirmed retirement, with `order_unknown`.

## Cause
A decision names those before it, and 0.6.1 drops the names. The next decision then named only one, so each earlier undoing seemed to have crossed it.

## Fix
Such a list ends with a zero and the version at which it was cut. A decision that may lie before that goes by its marks, as it did under 0.6.1.

## Cost
8 bytes for such an entry. A list that the preview of 0.7.0 has already continued has no such end, and can still have a gateway listed.

## Test
`TestNamesThatWereCutShortCastNoDoubtOnWhatCameBefore` in protocol/register.
