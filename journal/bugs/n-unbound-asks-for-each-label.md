# With the manual's recipe, unbound looked a gateway up four times

Status: fixed.

## Found by

A tester of the clients.

## How it showed

An SRV query about a gateway at a round trip of 1.4 s took 5.6 s. At 2.8 s no answer came.

## Cause

unbound asks for each label of a name in turn, and a TTL of 0 lets it reuse nothing.

## Fix

The recipe has `qname-minimisation: no`.

## Cost

That applies to all of the resolver's zones, so other name servers see whole names.

## Test

The tests of the recipes in ways/dns count the lookups.
