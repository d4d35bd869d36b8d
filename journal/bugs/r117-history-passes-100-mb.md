# The history took 251 MB with long names

Status: fixed. The keys that this page describes [lost names](n-long-profiles-lost-from-the-history.md), and are gone. The limit is now 200 MB with long profiles.

## Found by

A model testing under stress.

## How it showed

An event took 633 bytes with a name of 250.

## Cause

Each event had the whole profile, in hex.

## Fix

A file of 95 MB is trimmed early. Where events pass their share of that, a profile of over 88 bytes that the file has already is stored as its hash. [At first that was always done](n-long-profiles-lost-from-the-history.md).

## Cost

Reading such an event takes a second read. After a rollback, 0.6.0 serves it with no name, ports or tags. No form that it reads fits in 100 MB.
By arithmetic, over about 100,000 different profiles of the greatest length still pass 100 MB.

## Test

`TestTheLongestProfilesFitTheLimitAndOutlastTrims` in runtime/store.
