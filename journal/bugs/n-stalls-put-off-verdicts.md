# A gateway that is short of CPU takes seconds longer over a verdict

Status: open.

## Found by

A model that played the simulator's tests on machines that are not steady, as they were before [that default changed](loosened-tests.md#steady-machines-streams-and-certificates).

## How it showed

Eight gateways freeze for half of every 1.1 s, and one beside them crashes. These are the seconds until the verdict at one of the eight, in 12 seeds. The test allows 6, and plays the first seed.

| Machines | Median | Range | With the patch |
|---|---|---|---|
| Before [allowances](../allowance.md) | 3.9 | 3.9 to 5.0 | |
| Steady | 5.6 | 4.4 to 7.2 | 3.9 to 5.5 |
| Others | 7.2 | 6.7 to 11.7 | 3.9 to 5.5 |

## Cause

A gateway adopts another's verdict only if that trial covered the allowance known here. That includes its own lag, which held up no other's trial. So it goes through a long trial of its own.

## Fix

[The patch](n-stalls-put-off-verdicts.patch) leaves its own lag out. The tests of `peer` and `detector` pass with it, and the simulator's of stalls and starvation. It has not been through the scoreboard or the searches for denials, so it is not applied.

## Test

`TestAGatewayThatStallsOftenEvictsTheDeadSoonAndNobodyElse` in lab/sim.
