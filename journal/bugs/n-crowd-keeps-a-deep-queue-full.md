# A crowd keeps a deep queue full

Status: fixed.

## Found by
A model testing [the fix for deep queues](k64-deep-queue-stays-full.md) on real agents, behind `tc tbf` at 64 kbit/s with a queue of 10 s.

## How it showed
The fleet asked 40 times a second for the gateway, and 5 times for its feeder. After the first 30 s, 25 and 5 of 25 lookups were refused for 10 s, in two runs. Nobody was denied.

## Cause
The inbound queue fills before the gateway knows its rate. Two thirds of what others then still sent were calls for ranges, which each origin repeated, in two copies.
After the drain the gateway [took its link for fast again](n-own-lookups-jam-a-deep-queue.md), so the crowd came back to it.

## Fix
It keeps the rate, so its neighbors go on shielding it. An origin calls a narrow member twice at most, with no copies, and then leaves it to its keepers.
A neighbor that has said that it is jammed is called once by an origin, and every 3 s by a keeper. In 24 simulated seeds the queue then drained within 28 s and no later lookup was refused. Without that it took up to 30 s, and 3 seeds had one refused.

On real agents, in one run each, 31 of 40 lookups were refused before and none after. Where the link had narrowed while idle, it was 38 and 14, the last of them 34 s after the crowd came.

## Cost
A range that loses two calls to a narrow member waits for a keeper, which calls every 1.5 s at the least.

## Tried in vain
Calling every narrow member only once. A feeder of 64 on lossy radios was then refused in over a tenth of its attempts.

## Test
`TestASteadyLoadIsAnsweredBehindADeepQueue`.
