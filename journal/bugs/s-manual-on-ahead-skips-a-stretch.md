# The manual's account of `ahead` skipped the first stretch

Status: fixed.

## Found by
A model testing clients and connectors.

## How it showed
A client that followed docs/asking.md missed 224 gateways, with every page `complete`.

## Cause
The text said that each stretch starts at an id of `ahead`. The first starts at `next`.

## Fix
The manual and openapi.json say so. The field is unchanged, since clients already take it that way.

## Cost
None.

## Tried in vain
Nothing.

## Test
None: only words changed. `directory/ahead_test.go` covers the behavior.
