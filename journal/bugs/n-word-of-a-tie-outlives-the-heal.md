# Word of a tie went round for 80 s after the heal

Status: fixed. It came with [ties](r129-tied-district-is-denied.md), and was in no release.

## Found by
A model that replayed `walled/small-budget-renews-too-seldom` with other seeds.

## How it showed
In 8 replays of 24 the word was passed on for 62 to 82 s after the heal. About 1 in 12 broke the limit on idle traffic.

## Cause
The word rides on Syncs. A relay with a small budget kept those for longer than it lasts, so it came back as news, and went into that queue again.

## Fix
The word is shortened by what a relay has kept it beyond 3 s. In five of those eight replays, which were played again, it ends within 17 s of the heal.

## Cost
Word that a full bridge has kept for over 8 s may count for nothing.

## Tried in vain
Nothing.

## Test
`TestWordOfATieLapsesInARelaysQueue`.
