# A token whose prefix is narrowed keeps its wider streams

Status: fixed.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A caller watched the whole fleet, and its line in the callers' file was then given a prefix. The watch went on listing everybody.

## Cause

Before each line, a stream checks only that its token is still good.

## Fix

Check its rights there too.

## Test

`TestANarrowedTokenEndsItsWiderStreams` in ways/api.
