# A gateway that restarted just after its retirement was dark for a moment

Status: fixed.

## Found by
A model testing the outage record on real agents, which saw it once.

## How it showed
Among 24 real agents, 18 were stopped, retired at once, and started 0 to 2 s later. In the two centers' histories, 14 of those 36 returns had a false `unretired` just before the `up`.

## Cause
The neighbors' word of a return can come before the watch sees it, so [the record waits](r112-retired-listed-as-new-outages.md). It did not within 5 s of the date of the death. That was meant for a death that a new list has just found.

## Fix
A death that was witnessed is no such exception. The same script then gave 0 of 36.

## Cost
A gateway that dies again before the watch has seen it is listed 5 s later. The false `unretired` can still come within 5 s of a new list, or while the gateway's date moves after a heal.

## Tried in vain
No exception at all. In 4 plays of `make rollback`, a center that had just started then kept as retired a gateway that had run and died meanwhile.

## Test
`TestOneThatRestartsJustAfterItsDeathAndRetirementIsNeverDarkAgain` in runtime/ledger.
