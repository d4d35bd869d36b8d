# A block between a few gateways held every other feeder for 15 s

Status: fixed. It came with [ties](r129-tied-district-is-denied.md), and was in no release.

## Found by
A model checking its record of real agents against the promises, and one tracing refusals in the simulator.

## How it showed
Among 48, two gateways were blocked from two others. A distant feeder then lost power, and its range took 15 s in place of 2.2 s. If 30 died as that block began, many stayed refused.

## Cause
Two on each side proved a tie, though everybody else reached all four. Beside a tie, several deaths wait in case the block has grown. A single blocked gateway also asked for that wait, on its own proof alone.

## Fix
A neighbor behind a relay proves nothing while two thirds of those who should hold it do so with no relay, or two thirds of its own neighbors answer directly. If it is one of a few that are hidden, those have the proof. And only a tie that another gateway has told of begins the wait.
On real agents the range now takes 2.2 s, and none of 80 late requests about the 30 is refused.

## Cost
None was seen.

## Tried in vain
Counting the holders alone. Two neighbors may have too few in common, and the script still failed.

## Test
`TestABlockBetweenAFewHoldsUpNoOtherFeeder`.
