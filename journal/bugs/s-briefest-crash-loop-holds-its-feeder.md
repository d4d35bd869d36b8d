# A crash loop with runs of an eighth of a second held up its feeder

Status: open.

## Found by
A model that tested the recent fixes of the core on real agents.

## How it showed
A gateway died about 0.13 s after each start, and started again within a second. All 30 ranges over its feeder got `retry` for their whole 10 s, against none of 20 on the preview of 0.7.0. Runs of 0.16 s gave waits of up to 6.6 s.

## Cause
[The fix of `silent_ms`](s-silent-ms-reaches-back.md) keeps a run from answering for a round and a half, and its first calls leave after one round. A run that ends in between renews its neighbors' wait, and never answers.

## Fix
None yet. The earlier fix stays, since it ended a wrong answer, and this is a refusal. Next, keep the queries of those first moments, and answer them right after the calls to the remembered peers.

## Cost
None.

## Test
`TestACrashLoopOfTheBriefestRunsDoesNotHoldUpItsFeeder`, which is marked.
