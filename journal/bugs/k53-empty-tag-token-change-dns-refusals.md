# An empty tag, a token change in a batch, and uncounted DNS refusals

Status: fixed.

## Found by
Models testing the clients and connectors, and following up leads.

## How it showed
`range --tag ''` listed everything with exit 0. Replacing the token ended a running `lookups` with exit 4. Most queries that an overloaded agent refused by DNS were in no metric, so no alert could fire.

## Cause
The command took an empty tag for none. An agent breaks off a stream whose token is replaced, and the client gave a lone agent up after that. DNS refuses before it asks the core, which does the counting.

## Fix
An empty `--tag` is bad usage, as over HTTP. A batch that is broken off asks again for the rest, and a report on health does so if the token has changed. DNS refusals count in `fernmoor_api_refused_total`.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnEmptyTagIsBadUsage`, `TestStreamsOutlastAChangeOfToken`, `TestQueriesThatAreRefusedAtOnceAreCounted`.
