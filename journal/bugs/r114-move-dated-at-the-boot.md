# A move was dated before the gateway had the address

Status: fixed.

## Found by

A model checking a record of clients' requests.

## How it showed

The `up` at a new address had the time of the first `up` of that run.

## Cause

The event took the time since which the gateway was up.

## Fix

It takes the time at which it is seen.

## Test

`TestAMoveIsDatedWhenItIsSeen` in runtime/store.
