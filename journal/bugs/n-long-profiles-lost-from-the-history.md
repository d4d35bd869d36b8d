# A rollback takes long profiles from stored events

Status: impossible. It is fixed for damage, and for a rollback unless the events' profiles have over about 100 bytes on average. It came from [the limit of 100 MB](r117-history-passes-100-mb.md).

## Found by
A model testing that fix, and one testing the connectors.

## How it showed
After a rollback to 0.6.0, events with a profile of over 88 bytes had no name, ports or tags. One flipped bit did the same to all of a gateway's later events.

## Cause
Such a profile was stored once, however short the others were.

## Fix
Every event is stored with its profile while the events average under 341 bytes, which is their share of the limit. Only as many get a key as it takes to keep to that.
Where the line that a key stands for is gone, the gateway's profile in the outage record is taken, if it has that key. That also mends what a trim under 0.6.0 has taken. It fails only if the gateway has changed its profile since.

The rest has no fix. Release 0.6.0 reads a profile only from the event's own line, with two characters for each byte. For the promised 262,144 events, profiles of 250 bytes alone then take 131 MB, and the promise is 100 MB.

## Cost
None.

## Tried in vain
Storing all events whole, and packing the file only once it has 95 MB ([patch](../history-packed-when-full.patch)). That keeps to 100 MB in the store's test, and spares every smaller history.
But the real test of the limit multiplies a small file's bytes for each event by 262,144, and so failed with 167 MB.

## Test
In runtime/store, `TestEachEventHasItsOwnProfileWhileThereIsRoom` and `TestOneDamagedLineTakesNoProfileFromOthers` pass, and `TestEachEventHasItsOwnProfileThoughAllAreLong` is marked.
