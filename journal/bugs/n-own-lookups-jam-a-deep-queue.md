# A gateway's own lookups jam a deep queue

Status: open.

## Found by
A model testing [the fix for deep queues](k64-deep-queue-stays-full.md) on real agents, behind `tc tbf` at 64 kbit/s with a queue of 10 s.

## How it showed
While it ran a batch of 3,000 ids, 15 and 6 of 40 lookups of the gateway were refused for 10 s, in two runs. With a queue of 200 ms, or `--link-kbit 64`, none was. Ten single lookups a second did no harm in their one run.

## Cause
Not traced. The gateway's believed rate swings between its floor and up to 16 times the link's, and each rise fills the queue for seconds.

## Fix
None yet.

## Cost
None so far.

## Tried in vain
Nothing yet.

## Test
`TestASteadyLoadIsAnsweredBehindADeepQueue`, which is expected to fail.
