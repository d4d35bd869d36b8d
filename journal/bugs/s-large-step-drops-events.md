# One step's events beyond the 16,384th were dropped

Status: fixed.

## Found by
A model that tested under stress, and one that tested connectors.

## How it showed
An undoing of 20,000 on a healthy disk stored 16,384 events and a gap. The rest were restated, which the quiet feed sent at once: 3,616 false alarms.

## Cause
The limit for a full disk also held between two saves.

## Fix
Beyond 8,192, waiting entries are compressed in their stored form, into up to 8 MiB. The quiet feed holds a restated `down` like any other, by its own date.

## Cost
In a test with short names an entry took 18 bytes, and 100,000 took 0.24 s to make and pack. The most that waits went from about 5 MB to 10 MB.

## Tried in vain
On paper: a higher limit. An entry takes about 240 bytes, so a whole fleet's would pass the agent's memory.

## Test
`TestEachEventOfAWholeFleetWaitsForTheNextSave` and `TestEventsThatNoDiskTakesEndInAGap` in runtime/ledger.
