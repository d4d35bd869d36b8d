# A flapping link gets its feeder refused for 12 to 40 s

Status: open. It is fixed but for short attempts that are in step with the flaps.

## Found by

A tester of the core, on real agents.

## How it showed

Among 32 agents on field links, one's link passed traffic for 0.2 s in every 3 s. In two runs, 7 and 9 of 94 ranges over its feeder waited over 10 s, and the longest 28 and 41 s. That breaks P9.
It showed in 5 runs of 5, and on 0.4.0 too. It did not with the link up for 0.5 s or more at a time. With the link just off, the longest wait was 3.8 s.

## Cause

By reading: each glimpse starts the verdict anew, and the loss that the gateway states stretches it to 15 s, so it is never denied. Nor is its word fetched in a glimpse, as in [a crash loop](n-crash-loop-holds-its-feeder.md).

## Fix

That of the crash loop, whose page has the figures. On real agents, none of 47 ranges with attempts of 10 s now waits over 5.7 s.
Of 47 with attempts of 3 s, two waited over 10 s, and up to 40 s. An attempt can use only word that was given during it, and is deaf until its query has reached a keeper. If the link's period is the client's, each glimpse can fall in that time.

## Cost

The same.

## Tried in vain

The same.

## Test

`TestAFlappingLinkDoesNotHoldUpItsFeeder` in lab/run/sim. `TestALinkThatFlapsInStepWithAClientsAttemptsDoesNotHoldItUp` is expected to fail.
