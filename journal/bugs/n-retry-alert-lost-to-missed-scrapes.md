# The page for retries never fired if two scrapes in three were missed

Status: fixed.

## Found by
A model testing the operator's tools, with a real Prometheus.

## How it showed
14% of requests got retry for 21 minutes, and the alert kept going back from pending to inactive.

## Cause
A rate over 10 minutes needs two samples. With one, the gateway dropped out of the sum, which restarted the rule's wait. The rule for slow lookups had the same form.

## Fix
Both fall back on a rate over 30 minutes, for each series that lacks the other.

## Cost
A gateway that is switched off counts for up to 30 minutes, not 10.

## Tried in vain
Nothing.

## Test
The case "two scrapes in three are missed" in `cmd/fernmoor/testdata/alerts_test.yml`.
