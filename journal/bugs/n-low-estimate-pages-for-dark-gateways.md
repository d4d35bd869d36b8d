# An alert paged for dark gateways while all ran

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
`FernmoorManyGatewaysDark` fired in a real Prometheus, once the picture of a center among 200 running gateways had been incomplete for five minutes.

## Cause
Without counts, the rule compared the gateways in reach with nine tenths of the last total. That gauge is an estimate, which is good only to a fifth.

## Fix
It now takes three quarters. That part of the rule is for storms of over two fifths, which an estimate that is a fifth too high still shows.

## Cost
While the picture is incomplete for another reason, an outage of a tenth to a quarter may not page. The alert for the incomplete picture fires then.

## Tried in vain
Nothing.

## Test
The instance `low estimate` in `cmd/fernmoor/testdata/alerts_test.yml`.
