# A lost site takes a leaf over its plan

Status: open.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
With one site off, a leaf with a keep-alive of 5 minutes used 66 MB a month of a plan of 2.

## Cause
Slow tries ignored the keep-alive and the plan.

## Fix
In part. They follow both, down to the eight tries that a returning site waits for. See [a leaf's ways](../leaves-ways.md).

## Cost
A site that returns gets such a leaf back within 25 s and an eighth of its keep-alive, unless it can call it.

## Tried in vain
See [a leaf's ways](../leaves-ways.md).

## Test
`TestALostSiteCostsASlowLeafLittle`
