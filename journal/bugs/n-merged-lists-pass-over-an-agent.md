# Outage lists, batches and retirements went by one agent of several

Status: fixed.

## Found by
A model testing the clients.

## How it showed
A complete outage list had running or retired gateways as dark, a batch denied an isolated agent's own gateway, and a cut-off agent retired running ones.

## Cause
None of them was held to the rule of lookups.

## Fix
A complete list needs every agent's, and leaves out what the large side has retired. A batch asks an isolated agent for itself. A retirement sends only the ids that are dark to all.

## Cost
With several agents, a retirement lists the range first, and takes a request for each run of consecutive ids.

## Test
`TestAnOutageIsNotCompleteWhileAnAgentIsStillListing`, `TestOneThatWasRetiredDuringACutIsDarkOnlyIfItRanSince`, `TestABatchFindsAnIsolatedAgentsOwnGateway`, `TestNoAgentRetiresWhatAnotherReaches`.
