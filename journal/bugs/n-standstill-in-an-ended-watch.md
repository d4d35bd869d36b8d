# A virtual machine's pause passed for watching, if the watch ended before the clock was set

Status: fixed.

## Found by

The outage record's random test, on 1 fresh seed of 6,000.

## How it showed

The watcher's machine stood still for 23 s, and its agent crashed before it had saved the step of the clock. The record had those seconds in no gap.

## Cause

After a step ahead, the last hour of watching was given up only for ranges that were still watched.

## Fix

It is for all ranges.

## Cost

After such a step, a range whose watch ended within the hour has a wider gap.

## Test

Seed 13700865 of `TestNorAmidCutsStandstillsAndFilesThatFailOrAreSwapped` in runtime/ledger.
