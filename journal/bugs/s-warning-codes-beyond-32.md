# Four warnings had no series while nobody had them

Status: fixed.

## Found by
A model testing clients and connectors.

## How it showed
`fernmoor_fleet_warnings{code="wrong_key"}` was absent at zero, so its alert would outlast the cause by 10 minutes.

## Cause
There were 36 codes, and only the commonest 32 labels were written.

## Fix
Each known code is written. The cap is for codes of later releases.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestEveryKnownWarningHasItsSeriesHoweverManyOthersThereAre`.
