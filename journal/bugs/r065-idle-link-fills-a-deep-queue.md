# A link that narrows while idle fills a deep queue once

Status: fixed. It no longer shows in the simulator. Real agents and a first start were not tried again.

## Found by
A model testing [the fix for deep queues](k64-deep-queue-stays-full.md) on real agents.

## How it showed
At 64 kbit/s with a queue of 10 s, 14 of 40 lookups were refused, the last of them 34 s after a crowd came. A first start behind such a queue joins after 7 to 31 s.

## Cause
Nothing tells the gateway or its callers of the rate before they send. The first echo that shows the queue has waited through all of it.

## Fix
Since [senders hold back](../holding-back.md), none of six simulated seeds has a late request, against five. `--link-kbit` tells the gateway beforehand.

## Test
`TestALinkThatHasNarrowedWhileIdleAnswersItsFirstCrowd` has the simulated case.
