# A gateway's own lookups jam a deep queue

Status: fixed.

## Found by
A model testing [the fix for deep queues](k64-deep-queue-stays-full.md) on real agents, behind `tc tbf` at 64 kbit/s with a queue of 10 s.

## How it showed
While it ran a batch of 3,000 ids, 15 and 6 of 40 lookups of the gateway were refused for 10 s, in two runs. With a queue of 200 ms, or `--link-kbit 64`, none was. Ten single lookups a second did no harm in their one run.

## Cause
Once the queue had drained, the next train lifted the ceiling and set the rate. Under load its cars scatter, and scatter was always read in favor of a fast link, so the queue filled again.
Each time that went unseen for 5 to 14 s, since most late echoes were replaced by later ones or came through relays.

## Fix
What arrives while a queue stands is taken for the rate, and for 10 minutes only a clear reading raises it. It is dropped if twice as much arrives, which shows a long path.
A queue is also seen while it fills (`pacer/climb.go`): round trips grow step by step to 1 s over the path's, while what arrives stays the same.

On real agents, with a batch of 6,000 and one run each, 3 of 40 lookups were refused before and none after. The queues then stayed empty.

## Cost
A link that narrows while idle is still filled once, since nothing tells the gateway before it sends. Its lookups were then refused for the first 30 s, as before.
A link that widens under heavy jitter may be underrated for 10 minutes.

## Tried in vain
Counting only echoes that each took 300 ms longer than the last. Frequent echoes climb in smaller steps.

## Test
`TestASteadyLoadIsAnsweredBehindADeepQueue` and `TestOnlyASteadyClimbIsAQueueThatFills`.
