# A crowd keeps a deep queue full

Status: open.

## Found by
A model testing [the fix for deep queues](k64-deep-queue-stays-full.md) on real agents, behind `tc tbf` at 64 kbit/s with a queue of 10 s.

## How it showed
The fleet asked 40 times a second for the gateway, and 5 times for its feeder. After the first 30 s, 25 and 5 of 25 lookups were refused for 10 s, in two runs. Nobody was denied.

## Cause
The inbound queue fills before the gateway knows its rate. What others then still send is just under what the link carries, so it drains by only 0.1 to 0.2 s a second. Why they send that much is not traced.

## Fix
None yet.

## Cost
None so far.

## Tried in vain
Nothing yet.

## Test
`TestASteadyLoadIsAnsweredBehindADeepQueue`, which is expected to fail.
