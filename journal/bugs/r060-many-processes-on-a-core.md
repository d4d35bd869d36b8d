# Many agent processes on one core have requests refused in a storm

Status: open.

## Found by
Models that ran [the full-size tests](../full-size.md).

## How it showed
With 60 processes to a core, 649 of 35,000 requests gave up. With 110, garbage was not repaired in 90 s.

## Cause
A storm fills the core. It has not been traced further.

## Fix
There was no time for an attempt. One process for all the gateways of a machine avoids it.

## Test
`TestAStormHoldsUpNoAnswerAmongManyProcessesOnACore` is marked to fail. Its small fleet needs far slower cores than the real one to show the refusals, and it does not show the missed repair.
