# Junk in a watcher's state crashed its gateway

Status: fixed.

## Found by
The fault search, in 1 garbage run of 200.

## How it showed
A panic, when a watch's search failed between a scramble and the next audit.

## Cause
The rest before the next search was derived from junk, and was negative. Drawing a random part of it panicked.

## Fix
`Jitter` takes a negative period for none, for all its callers.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAPeriodFromJunkIsJitteredToNothing` in protocol/base.
