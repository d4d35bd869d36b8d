# A gateway that is short of CPU takes seconds longer over a verdict

Status: fixed.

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

A trial now allows for [the stall that the suspect states](../busy-or-starved.md), and the judge's own lag is no part of that. This replaced a patch, measured above, which left it out only when a verdict was adopted.

## Test

`TestAGatewayThatStallsOftenEvictsTheDeadSoonAndNobodyElse` in lab/run/sim.
