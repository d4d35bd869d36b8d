# A block between a few gateways held every other feeder for 15 s

Status: fixed. It came with [ties](r129-tied-district-is-denied.md), and was in no release.

## Found by
A model checking its record of real agents against the promises, and one tracing refusals in the simulator.

## How it showed
Among 48, two gateways were blocked from two others. A distant feeder then lost power, and its range took 15 s in place of 2.2 s.

## Cause
Two on each side proved a tie, though everybody else reached all four. Beside a tie, several deaths wait in case the block has grown. A single blocked gateway also asked for that wait, on its own proof alone.

## Fix
A neighbor behind a relay proves nothing while two thirds of those who should hold it do so with no relay. And only a tie that another gateway has told of begins the wait.

## Cost
None was seen.

## Tried in vain
Demanding four such holders. Two neighbors often have only three in common.

## Test
`TestABlockBetweenAFewHoldsUpNoOtherFeeder`.
