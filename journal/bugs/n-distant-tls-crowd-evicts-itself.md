# A crowd of distant TLS clients evicted itself

Status: fixed.

## Found by
A model that was given a related fix to try and break.

## How it showed
With all places taken, 250 clients at a round trip of 1.2 s were never served. Release 0.4.0 had it too.

## Cause
A connection could be evicted a second after the answer to its hello, before its request could come.

## Fix
It counts as idle only after two of the longest round trips.

## Cost
A client that sends a hello and nothing more keeps its place for 7 s, not one.

## Tried in vain
Nothing.

## Test
`TestAHandshakeOverALongRoundTripIsNotEvicted`.
