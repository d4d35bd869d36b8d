# Requests whose clients had hung up kept their memory

Status: fixed.

## Found by
A model testing crashes, hangs, leaks and guards.

## How it showed
With the agent's link down, one client asked for ranges with `timeout=60s` and hung up after 20 ms. The agent held 1,000 searches for no connection: 893 MiB with a roster of 60,000.

## Cause
A canceled request only stopped waiting. The door gave its share of memory back, while the core went on with the search until its deadline. Lookups, batches, inquiries and surveys did the same.

## Fix
`Gateway.Cancel` in the core drops a request's waiter, and the search with its last waiter. Every way of waiting in the runtime calls it when it is canceled. A canceled request is counted as no answer, so a client that asks two agents and drops the slower raises no alert about retries.

## Cost
One pass over the open searches for each request, or batch, that is canceled.

## Tried in vain
Nothing.

## Test
`TestARequestThatIsCanceledLeavesNothingUnderWay`, `TestCanceledRequestsGetNoAnswerAndFreeTheirPlaces`.
