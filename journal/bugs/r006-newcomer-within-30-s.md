# A blackout could forget a gateway that had joined in the last 30 s

Status: fixed. A save still takes up to 2 s to begin.

## Found by

The author of [the wider fix](n-blackout-forgets-a-newcomer.md).

## How it showed

By argument.

## Cause

A gateway rested for 30 s after each save for a new neighbor.

## Fix

It rests for one second.

## Cost

Up to one save of the roster for each new neighbor.

## Test

`TestANewNeighborIsSoonOnDiskHoweverLongThePeersWouldWait` in lab/run/recorded.
