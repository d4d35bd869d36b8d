# Three browser tests failed on a loaded machine

Status: fixed.

## Found by
The full CI, at a load of over 300.

## How it showed
A suspect was dated "before", a click on a tab did nothing, and six pictures were never up to date together.

## Cause
The scripted ledger got no ticks, so it took a stall for a pause. A new status moved the tab from under the click. And a starved browser lets each picture lapse now and then.

## Fix
That ledger gets every tick. The click waits for the status. Each picture counts once it has been up to date, and must be so again after the restart. The time until a result turns gray is counted in the page's own ticks.

## Cost
None.

## Tried in vain
Nothing.

## Test
The same tests, in `internal/ways/statuspage`.
