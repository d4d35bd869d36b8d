# A gateway that returned beyond a cut got a false length, shown as exact

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
It was off for 10 s, and returned while its feeder had no backhaul. The history gave 1m7s with no `~`, and a witnessed `up` at the heal.

## Cause
The cut's gap is entered just after the `up`, and the report looked only at gaps that were entered during the outage.

## Fix
Once survivors show a cut, each `up` beyond it that is not yet stored becomes a span. The report does the same for one that was, by the gap that follows it.

## Cost
An `up` that is stored before two survivors are back stays `witnessed`, since no event changes. Only the gap after it says otherwise.

## Tried in vain
Changing the picture's `up` too. A cursor then named feeders in which no state had changed.

## Test
`TestAReturnBeyondACutIsNotWitnessed` in runtime/ledger, and `TestAReturnIsNotExactIfACutThatHeldItComesToLight` in ways/outages.
