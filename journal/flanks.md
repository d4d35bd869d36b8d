# Flanks: a doubt about a stretch of ids

## The problem

A hold names nobody. A false one delays every death in the fleet, so it needs witnesses, deadlines and exceptions, and each of those makes it late or short in a true block.
Behind one pair in bad weather, a keeper with one or two losses denied them with no hold at all, or its holds ended before the tie came.

## What stands

1. **A gateway that runs out of direct reach is *hidden*.** One witness's first word is enough. It spreads only among those with a loss in the same stretch of ids, and holds those losses until a gateway in between answers directly. A false word costs one try.
2. **Among poor links, a loss waits for a direct answer from each side,** since that word comes after the verdicts there. The wait ends after 5 s in a storm that is under way.
3. **A loss that was short of CPU gets one more turn** after its flanks have answered.

The nameless holds, holes and stranding stay. Each way of cutting them denied the living somewhere: without the holds, 33 of 48 districts behind a slow pair and 6 of 20 scattered ones.
