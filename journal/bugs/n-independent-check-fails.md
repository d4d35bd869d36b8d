# The independent check still fails at 1,000

Status: open.

## Found by
The independent check, `make verify SEED=2498108` at 4ed976c, with nothing beside it. It was run once.

## How it showed
There were 213 violations. None was a wrong gateway or an unexcused denial, and every repair took under 22 s.

| Phase | Violations |
|---|---|
| Poor links | 1 refusal for 10 s |
| Trouble | 115 refusals, and 8 commands with two agents that got no answer |
| Mixed links | 49 refusals, all of one feeder. 30 s after the last fault, 12 watches were stale or marked, and 28 times a running gateway was `suspect`, 23 times one of that feeder |

On other seeds, 0.4.0 had [26 and 339](../results-0.4.md#the-independent-check), of which 14 and none were in the phase of trouble.

## Cause
Not traced. In the phase of trouble, the longer waits [near a wall](n-deaths-near-a-wall-are-refused.md) and [near slow witnesses](k19-refusals-near-a-slow-gateway.md) are the first to suspect. The feeder looks like [a popular gateway on a narrow link](k20-popular-gateway-on-a-narrow-link.md), whose fix was measured only in the simulator.

## Fix
None yet.

## Cost
None so far.

## Tried in vain
Nothing yet.

## Test
That command, which is expected to fail. No test of `make test` shows it.
