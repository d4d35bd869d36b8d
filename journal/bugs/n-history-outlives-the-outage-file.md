# After the loss of the outage file, the history and the list disagreed for good

Status: fixed.

## Found by

A model that [checked the history from outside](../independent-check-features.md), on real agents.

## How it showed

A gateway was dark, and no roster had it. The file `outage` was then deleted. The list forgot the gateway, and the history kept it dark. It could not be retired, so a consumer's alarm had no end.

## Cause

The history was compared only with the gateways that the ledger had.

## Fix

The ledger takes such a gateway back from the history, as dark, once a complete watch lacks it.

## Test

`TestAnOutageThatOnlyTheHistoryStillHasIsListedAgain` in runtime/store.
