# Storms in bad weather, and crowds for a weak gateway, have requests refused for 10 s

Status: open.

## Found by
Models that ran the simulator's searches.

## How it showed
`fernlab sweep storm-random --gateways 200 --seed 2 --attempt 3s` gave up 960 requests, and 53 broke P9. `storm-weather` and `mixed-storm` give up dozens at 1,000.

## Cause
Weather passes for a narrow link, and each retry of a crowd waits anew. [Crowds in weather](../crowds-in-weather.md) has the trace.

## Fix
[Standing calls and shared lookups](../holding-back.md) mend much of it for the living. What follows came before those.

That page has a patch which nearly halves the worst run at 1,000. It was tried again on seeds 1 to 4 at 200, and is not merged: `storm-random` gave up 4,053 against 4,294, but broke P9 706 times against 555, and one more seed of `links-random` failed.

## A second attempt
`storm-random` 573281 at 1,000 breaks P9 2,806 times. The first hundred are all ranges over feeders in weather. There are two causes.

- Members spend their budgets on their own clients' lookups of two popular ids, each with its copies and retries, and on passing on the answers. They can then afford no second copy of their own word.
- A collector waits for its unluckiest member, whose lost calls follow each other. Without the crowds of lookups, 714 violations remain.

With [this patch](../patches/r049-crowds-and-storms-in-weather.patch), a busy origin on a lossy link shares the lookups of one id, and a range calls its last few members at a quick beat.
The whole run then has 815 violations, and gives up 31,324 requests, against 69,520. Nobody is falsely denied.
It is not merged. The protocol's tests pass with it, but there was no time for those of the simulator, the saved cases or the scoreboard.

These are single runs of that scenario's first 62 s of requests:

| | P9 | The crowd's lookups given up | MiB sent |
|---|---|---|---|
| Before | 1,887 | 45,806 | 1,076 |
| Only the quick calls | 1,453 | 44,366 | 1,068 |
| Only shared lookups | 759 | 26,168 | 852 |
| The patch | 546 | 26,061 | 847 |
| And a lossy origin leaves all its ranges to others | 466 | 25,048 | 848 |
| The quick calls, and a member's word goes twice and first | 826 | 56,226 | 1,074 |

## Test
`TestNothingIsRefusedForLongOnMixedLinks` is marked to fail.
