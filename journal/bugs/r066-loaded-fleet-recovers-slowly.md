# A loaded small fleet takes 16 to 38 s to recover from a fault

Status: open.

## Found by
Models that ran [`fernlab jams`](../jams.md).

## How it showed
In about 3% of its seeds, p99 is still over twice the calm figure 15 s after the fault. A few requests gave up in some of those.

## Cause
We looked only at seed 831030, where nothing feeds on itself. A quarter of the fleet dies for good, and traffic is below its earlier level after 3 s.
But p99 goes from 0.4 s to about 0.9 s for 19 s, and then stays near 0.6 s. None gives up. What those requests wait for was not traced.

## Fix
There was no time for an attempt.

## Test
`TestAFleetThatLosesAQuarterUnderLoadSoonAnswersAsBefore` is marked to fail. It needs `-large`.
