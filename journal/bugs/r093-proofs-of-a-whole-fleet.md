# The proofs of 60,000 gateways took up to 28 MB

Status: fixed. The 9 MB that are left count toward [the open bug about 64 MiB](k61-clients-pass-64-mib.md).

## Found by

The model that built certificates had estimated 10 MB.

## How it showed

Filled in a test, the two caches took 14.8 MB, and 27.7 once they had aged. No real fleet of that size was run.

## Cause

Each was two generations of maps, half empty at that size.

## Fix

They are short lists in buckets, with a bit for the generation, and take 9.2 MB.

## Cost

Finding an entry compares up to about 15 keys.

## Test

`TestTheProofsOfAWholeFleetTakeLittleMemory`, `TestAFleetCacheKeepsWhatACacheDoes`.
