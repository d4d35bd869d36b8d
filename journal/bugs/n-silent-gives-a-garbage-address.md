# `silent` gave addresses at which a gateway never ran

Status: fixed.

## Found by
`make verify`, 48,053 times in one run. A model then showed it on 16 real agents.

## How it showed
A gateway died, and its neighbors were given its id at a false address. 15 of 30 answers then had that address in `silent`, also after the neighbors had restarted. Streams had it too.

## Cause
A pointer that never answers is kept for ever as a lost peer, since it may be a last link. Nothing recorded whether it had ever answered, and the newest was reported.

## Fix
`contact` keeps the fingerprints of the pointers that have echoed, and the `peers` file marks them. A Report still lists the address to try in `Silent`. Where that has not echoed, `Unproved` has the one that has, or none.
Clients get only that one. An origin's last call goes to both, so garbage no longer takes the call from the true address either.

## A word drawn by junk
A scrambled gateway later gave its own address for an id that never ran. A junk query among those that awaited a receipt was retried, and the gateway answered it.
A word repeats the pointer in its query, so it spoke under the junk id. No search had that ticket, but the last calls take late words, and passed the address on as heard.
Now such a query is retried only if its pointer has a matching check. A word with no search proves its address only if it has come from there, which also covers junk in the queue of datagrams.
The saved case `junk-among-gathered-queries` gave a false address on 4 of 150 seeds before, and on none after.

## Cost
A `waiting` line has an address only if the origin, a keeper or the survivor next to it has heard the gateway there. It used to take one from any view, which may hold garbage.
A `peers` file of 0.6.1 has no marks, so a gateway that is dark through the upgrade has no address in `silent`. A gateway of 0.6.1 still passes garbage on.

## Tried in vain
A prototype left unproved addresses out of the Report. After a restart 14 of 30 answers had no address, and last calls missed the unproved ones.
A flag on each neighbor and candidate was not built: corrupted state could set it, and it would then be saved for good. A junk fingerprint matches no pointer.
A third field in `peers` would have 0.6.1 drop the line after a rollback. So the mark is a tab in place of the space.

## Test
`TestADeadGatewayIsNamedWhereItRanDespiteGarbageAndRestarts`. `TestJunkThatAwaitsAReceiptGetsNoWordUnderAnotherIDOrAddress` and `TestAWordThatNobodyAskedForProvesOnlyItsSource` cover the junk query.
The lab's checker now judges every address in `silent` and in a stream, by P1.
