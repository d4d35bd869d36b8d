# A frozen second agent delayed a held down

Status: fixed.

## Found by
A model testing the fixes of the clients.

## How it showed
`watch --down-after 10s` with two agents gave a down 2.5 s late, and no stale, when one agent froze shortly before it was due.

## Cause
A silent stream stopped the steady time until it was dropped, after 5 s.

## Fix
Beside a stream that is synced and up to date, that of an agent which is shown to be frozen holds nothing up.

## Cost
An agent whose heartbeat is late is probed. A distant one takes 4 s to be shown silent, so it may still add about 2 s.

## Tried in vain
Nothing.

## Test
`TestAFrozenAgentDelaysNoHeldDown`.
