# A small fleet stayed marked for a day after a merge without its old tie

Status: fixed.

## Found by
A model that tried earlier leads on real agents.

## How it showed
A site of 7 merged with a fleet of 4 through a new gateway. All 11 said `partitioned` a minute later.

## Cause
Word of a silent seed ended only when the site had doubled.

## Fix
It ends as the word of a large site does: a gateway that has counted its fleet, and reaches most of it, ends it for good. The rule about doubling is deleted.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestASiteThatMergesWithASmallerFleetWithoutItsTieLosesTheMark`.
