# Any client's watch set or cleared `partitioned` for the whole outage list

Status: fixed. It was in no release.

## Found by
A model testing the clients and connectors.

## How it showed
A site was heard one way. A glance at another feeder took the mark off the center's list, which then had the site as dark, and exited 0. A glance at the site marked another district's picture for good.

## Cause
A watch is marked for such a site only if its own ranges have it. The record had one mark for all.

## Fix
Such a mark is kept with each range that is watched. A list has it unless an unmarked watch vouches for its range.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAMarkForAFleetThatHasNotMergedHoldsOnlyForItsOwnWatch` in runtime/ledger.
