# What an ended watch had seen passed for the present

Status: fixed.

## Found by

A model testing what is stored.

## How it showed

`--retired` omitted a gateway that ran when it was last watched. `--retire` counted one that had since returned, and a complete list with no range had it as dark.

## Cause

The record keeps `up` and `dark` after a watch has ended, and those three read it as it was.

## Fix

`up` hides a retirement only where a watch vouches. A retirement first watches its range, unless the agent reaches nobody. A list with no range is not complete while it has a gateway that no watch vouches for.

## Cost

Such a retirement waits for its watch, and is a retry after 5 s.

## Tried in vain

Leaving the unwatched out of a list with no range. The list is promised to outlive its watches.

## Test

`TestAGatewayThatWasDarkWhenItWasLastWatchedIsNotRetiredWhileItRuns` in runtime/node, and `TestAGatewayThatRanWhenItWasLastWatchedIsListedAsRetired` in runtime/ledger.
