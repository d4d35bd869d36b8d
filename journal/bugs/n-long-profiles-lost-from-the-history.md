# A rollback, or one damaged line, took long profiles from stored events

Status: fixed. It came from [the limit of 100 MB](r117-history-passes-100-mb.md), and was in no release.

## Found by
A model testing that fix, and one testing the connectors.

## How it showed
After a rollback to 0.6.0, events with a profile of over 88 bytes had no name, ports or tags. One flipped bit did the same to all of a gateway's later events.

## Cause
Such a profile was stored once, however small the file.

## Fix
Every event is stored with its profile. Keys take their place only at a trimming, and only once the promised events do not fit in 95 MB otherwise.

## Cost
A file that has been packed so still loses those profiles under 0.6.0. No form that this release reads holds them in 100 MB: it takes two characters for each byte, in each event. That needs over 140,000 events with the longest profiles. Later events are stored whole again.

## Tried in vain
Raising the bound from 48 to 88 bytes.

## Test
`TestEachEventHasItsOwnProfileWhileThereIsRoom` in runtime/store.
