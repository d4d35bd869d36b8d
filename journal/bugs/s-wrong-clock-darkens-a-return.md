# A wrong clock made an outage of a retired gateway's return

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
With field clocks 30 s off, the history had `unretired` and then `up` for 4 or 5 of 6 retired gateways that started again.

## Cause
The center waited for its watch only if the neighbors' word had a date within 5 s of its own.

## Fix
It goes by the fleet's steady clock, and by dates only where there is none.
The mark `order_unknown` had the same fault, and could be missing at a center that had restarted.

## Cost
None.

## Tried in vain
Always waiting 5 s. A return that is long past must show at once, as the store's random test demands.

## Test
`TestAWrongClockMakesNoOutageOfARetiredGatewaysReturn` and `TestAWrongClockTakesNoMarkFromAListingForWantOfAnOrder` in runtime/ledger.
