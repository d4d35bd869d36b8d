# An alert paged for a storm in a fleet with many leaves

Status: fixed.

## Found by
A model testing clients and connectors.

## How it showed
With over a quarter leaves, a picture that was incomplete for 5 minutes fired `FernmoorManyGatewaysDark` with nobody dark.

## Cause
The rule set the members in reach against a total that has the leaves too.

## Fix
The reach must also be under three quarters of the roster, which has only members, and under nine tenths of its highest in three days, since the roster may have retired ids.

## Cost
None.

## Tried in vain
Comparing with the reach at the last complete picture. A storm that grows slowly past two fifths would then end its own page.

## Test
The instances with leaves in `cmd/fernmoor/testdata/alerts_test.yml`.
