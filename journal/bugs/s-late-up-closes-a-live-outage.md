# A late feed's `up` closed an outage that still lasted

Status: fixed.

## Found by
A model that tested clients and connectors on real agents.

## How it showed
The manual's consumer of two centers closed any outage at an `up` with no id. The first run of a second forwarder so closed every open outage, with no fault at all.

## Cause
That rule was meant for events of 0.6.1. But a first sight, a move and a restart that the quiet feed had shortened had no id either.

## Fix
A stored `up` that ends nothing has the id `none`, and the quiet feed leaves ids alone. An event that ends an outage has the id with which this history opened it.
The manual has [a new rule](../two-feeds.md), which does not rely on ids to keep an outage open.

## Cost
13 bytes for each such `up`. Those that the preview of 0.7.0 has stored still have no id, so a consumer of the old rule is safe only from the upgrade on.

## Test
`TestAConsumerThatGoesByIDsHasEachOutageOnce` in lab/run/recorded. Each of its searches judges a consumer of the new rule.
