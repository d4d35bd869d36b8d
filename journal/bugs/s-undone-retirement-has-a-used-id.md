# An outage after an undoing had an id that had ended

Status: fixed.

## Found by
A model that tested clients and connectors on real agents.

## How it showed
A gateway was retired and unretired, or left the inventory and came back. Both centers listed it, and a consumer that opens each id once had no outage for it.

## Cause
An id counted only the gateway's returns.

## Fix
The count also leaps when a retirement is undone, by an amount that follows from the undoing's date, and when the inventory drops the gateway. No file changes its format.

## Cost
A center that has missed a retirement and its undoing has another id than the other center, until the gateway restarts.

## Tried in vain
On paper: the register's version in the id. A merge raises that with no new decision, and the outage file has no field for it.

## Test
`TestAConsumerThatGoesByIDsHasEachOutageOnce` in lab/run/recorded.
