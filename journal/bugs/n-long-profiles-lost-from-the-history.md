# Damage or a rollback took long profiles from stored events

Status: fixed. It came from [the limit of 100 MB](r117-history-passes-100-mb.md).

## Found by
A model testing that fix, and one testing the connectors.

## How it showed
After a rollback to 0.6.0, events with a profile of over 88 bytes had no name, ports or tags. One flipped bit did the same to all of a gateway's later events.

## Cause
Such a profile was stored once, and later events had only its hash, as a key.

## Fix
Every event is stored whole. Keys that 0.6.1 wrote are still read, and the next trimming writes those events whole. Until then, one whose line with the profile is damaged gets it from the outage record, unless the gateway has changed it since.

## Cost
The history's limit rises from 100 MB to 200 MB where profiles average over about 100 bytes. The longest event, with an IPv6 address, takes about 700 bytes. A file of shorter profiles is trimmed at 95 MB, as before.
So the test of the old limit on real agents, with names of 250 bytes, now fails, as it did before keys.

## Tried in vain
Keys only beyond an event's share of 100 MB, which 0.6.1 did. With only long profiles, most events still had one.

Storing all events whole, and packing the file only once it has 95 MB ([patch](../patches/history-packed-when-full.patch)). A full file has the bug again.

On paper: a denser line. A profile of 256 bytes that cannot be packed, the other fields and a key for 0.6.1 take over 400 bytes, and 100 MB allow 381.

## Tried from outside
A real agent got a full history of 3,000 gateways with names of 250 bytes, which changed now and then. It ran this release, 0.6.1, 0.6.1 through a trimming, this release, this release through a trimming, and 0.6.1 again.
At each step, none of about 260,000 events had lost its name, the last step's cursor went on, and the history had as many dark as the list. The file had 164 MB, and 89 MB once 0.6.1 had given 151,973 events a key.

## Test
In runtime/store, `TestEachEventHasItsOwnProfileThoughAllAreLong`, `TestOneDamagedLineTakesNoProfileFromOthers` and `TestAHistoryWithKeysOpensWholeAndIsWrittenWholeAtItsTrimming`.
