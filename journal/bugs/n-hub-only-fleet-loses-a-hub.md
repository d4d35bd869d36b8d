# A fleet that reaches only two hubs has ranges refused once one has crashed

Status: open. 0.6.0 has it too.

## Found by
A model testing [the fix for such fleets](n-hub-only-fleet-stays-overloaded.md) on real agents.

## How it shows
22 gateways reach only two hubs, at the field's load, and one hub is killed. From 40 s later, 28 of 47 and 17 of 53 ranges were refused in two runs. On 0.6.0 it was 27 of 48 and 8 of 30. Many answers are marked `partitioned`. Nobody is falsely denied.

## Cause
Not traced. One hub probably cannot carry all the edges.

## Tried
A fifth of the lookups were refused too, until a full way was [kept for what only it can do](n-busy-bridge-refuses-ranges.md). Now 1 of 920 is. There was no time for the ranges.

## Test
`TestAFleetThatReachesOnlyTwoHubsOutlivesOne` may fail. Its fleet of 20 has only a few refusals.
