# Whoever has `ca.crt` can keep newcomers from a seed

Status: open.

## Found by
A model that listed the known bugs.

## How it showed
In the simulator, 8,000 datagrams a second from forged addresses keep a newcomer out for over 10 s.

## Cause
[The pass](r092-strangers-crowd-out-newcomers.md) that lets true greetings go first follows from `ca.crt`, which is all that a newcomer shares with its seed.

## Fix
None.

## Cost
None.

## Tried in vain
Earlier, on paper: a cookie's answer takes the same budget as the greeting's.
A proof of work in the pass would let the costliest greetings go first, but is a new protocol. And 8,000 datagrams a second already fill a field link several times over, which no rule at the seed can help.

## Test
`TestAFloodThatKnowsTheAuthorityKeepsNoNewcomerOut` is marked.
