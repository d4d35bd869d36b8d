# An overloaded agent said that the directory was being repaired

Status: fixed.

## Found by
A model that ran the project's own tests, where it failed one run in ten on a busy machine.

## How it showed
`TestAHealthyAgentThatIsAskedTooMuchSaysSoEveryWay` got the reason "being repaired" for a range. Three copies side by side on two cores failed 1 run of 42.

## Cause
A range that had been handed to a collector counted as overloaded only if the budget was crowded in the two rounds before its deadline. After a stall of the test's clients there was a lull just then.

## Fix
Each step of such a search notes whether the gateway is over its budget. The same three copies then passed 150 runs of 150.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestARangeThatWasHandedOverOnAFullBudgetBlamesThatThoughItEndsInALull`. The old test is unchanged.
