# Repair grew faster than log² n above 4,000 gateways

Status: fixed.

## Found by
The model that ran `fernlab scaling`.

## How it showed
A line in random order was exact after 6.9, 8.2, 14.4 and 27.3 s at 1,000, 4,000, 16,000 and 60,000 gateways.

## Cause
We followed a line of 8,000 every half second. Most tables were exact after 4 s, and the last after 10. About 2% of the gateways had taken their fast link for one of 40 kbit/s.
The budget had cut their first train to eight cars, and the last echoes were missing, or came from gateways that were no longer neighbors. That passed for a dropped tail.
Each then had up to 400 pointers to work off at a twentieth of the rate. A larger fleet has more such gateways, with more pointers each, and waits for the worst.

## Fix
A car's echo counts whoever sends it. A first reading that is far below what is arriving needs a second, as later ones already did. In the same trace at 1,000, none took its link for slow, where 24 had, and the line was exact after 3 s, where it had taken 6.
The command above now gives 2.7 s at 1,000 and 4.0 s at 4,000, in single runs with seed 1.

## Cost
A narrow uplink behind a fast downlink may learn its rate a second later.

## The second cause
[Confirmations of views crowded out the repair](../repair-at-size.md). A line now takes 2.5 s at 1,000 and 3.6 s at 16,000. At 60,000 it takes 1.7 and 2.1 times as long as at 1,000, on two seeds, and log² n grows 2.5 times.

## Test
`TestNoFastLinkPassesForSlowWhileAFleetIsBuiltFromALine`. `TestRepairGrowsNoFasterThanItsBoundUpToFullSize` needs `-large`, and passes.
