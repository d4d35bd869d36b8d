# With a fleet key, replays brought a dead leaf up in a watch

Status: fixed.

## Found by
A model that listed the known bugs.

## How it showed
In the simulator, somebody replayed the tries of a run that had heard no host. A standing watch and a new one both gave `up`.

## Cause
A leaf that can only send can prove nothing, so [watches believed its slow tries](../leaves-wrong-answers.md).

## Fix
It went with two other fixes. A watch that has a leaf down asks for a proved run since then, and a stranded leaf's repeated tries get no lease. By reading, a new watch can still believe a first slow try. Three replays were tried, and none showed that.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestReplayedTriesBringNoDeadLeafUpInAWatch`, which fails on the build before those fixes.
