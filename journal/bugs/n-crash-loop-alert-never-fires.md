# The alert for a crash loop never fired for a gateway that boots slowly

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
With a real Prometheus and scrapes 2 minutes apart, two gateways looped for 24 minutes with no ticket.

## Cause
The rule looked back 5 minutes, so each run of missed scrapes began its wait anew.

## Fix
It goes by the last value seen within an hour.

## Cost
A gateway that dies for good in a crash loop has the ticket for up to an hour.

## Tried in vain
Nothing.

## Test
`TestAlertsFireWhenTheySay`.
