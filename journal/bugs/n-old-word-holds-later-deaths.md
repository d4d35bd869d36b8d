# One gateway that died just after a fade held all later deaths for 5 s

Status: fixed. It came with [the wait for a slow bridge](n-slow-bridge-is-heard-too-late.md), and was in no release.

## Found by
The scoreboard: `fades` gave up 56 requests, against 12 on 0.6.0.

## Cause
Word of a lost gateway has several losses held for 5 s, in case a block is being proved. The word counted for 15 s, also for losses that came after it. In a moving storm one such word followed another, and the whole fleet waited throughout.

## Fix
The word must be newer than the loss. On seed 1 at 1,000 gateways, give-ups went from 42 to 2. [The scoreboard](../ties.md) has more.

## Cost
None was seen.

## Tried in vain
Nothing.

## Test
`TestOnlyWordThatFollowsALossProlongsIt`.
