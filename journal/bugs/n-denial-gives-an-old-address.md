# A denial gave the address from before a move as the last

Status: fixed.

## Found by
A model testing the core on real agents.

## How it showed
A gateway moved, ran for a minute and crashed. 66 of 66 lookups named its old address in `silent`.

## Cause
The old address is kept to be knocked on, and the oldest entry was taken.

## Fix
The newest is taken, and none that the gateway has since been heard away from. Ranges and last calls go by the same rule.

## Cost
None.

## Tried in vain
The first form hid the old address from repair too, so it was neither saved nor sought. It also changed the luck of seed 18 of the chaos test on slow links, whose case is [K19](k19-refusals-near-a-slow-gateway.md): 78 of 1,000 replays had a refusal, against 69 on 0.6.0.

## Test
`TestADenialGivesTheLastAddressOfOneThatHadMoved`.
