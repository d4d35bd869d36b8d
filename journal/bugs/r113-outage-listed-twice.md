# One outage was listed twice

Status: fixed.

## Found by

A model testing what is stored. One testing the operator's tools found the second form.

## How it showed

A dark gateway left the inventory and came back to it. Or an `outage` file that was older than the history told of it in an earlier run.

## Cause

`unlisted` forgot the outage, and any other run passed for a later one.

## Fix

An event begins another outage only if its dates show that the gateway ran after the last began.

## Test

`TestEventsArePaired` and `TestAnOutageKeepsItsTrueEndWhateverIsToldOfItLater` in ways/outages.
