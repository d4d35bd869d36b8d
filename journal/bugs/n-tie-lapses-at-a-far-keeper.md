# A tie lapsed at a far keeper, which denied the living

Status: fixed. No release had it.

## Found by
The independent check at 1,000. A gateway of a district behind one pair was denied twice, 50 and 57 s into the block. The whole fleet was short of CPU just then, so we first blamed that.
The simulated port of that phase had missed it, since its block ended after 45 s and few seeds were played.

## How it showed
In the simulator, with no starved machine, 2 of 16 runs at 1,000 denied a member 13 s into the block. Twelve fleets of 300 that starved for 10 s in the middle of a block denied nobody.
We then asked every gateway five times a second whether it would deny any member. That shows a lapse even when no request meets it.

## Cause
Beyond its first two hops, word of a tie goes from each gateway that has lost a neighbor to six of its about 27 neighbors, at random. Syncs were to bring it to the rest.
A keeper that holds a member only at a high level may have just three neighbors that share that loss. All three miss it about half the time, and three renewals in a row one time in ten.
Once repair has settled, it exchanges no Sync with them for a minute. The traced keeper had no word from 9.0 to 13.3 s, and denied at 13.2.

In a smaller fleet, a larger share has lost a neighbor to any district. That is probably why the searches never showed it.

## Fix
A gateway that a tie concerns remembers the last four that told of it. In the tie's last 2 s it probes them, up to three times, and their echoes repeat their newest word.
A tie that really ends so costs each such gateway at most 24 more datagrams.

| Four fleets of 1,000, for 45 s, with a tenth of the check's load | Without | With |
|---|---|---|
| Samples in which a keeper would have denied a member | 28, in two fleets | 0 |
| Requests that were denied | 1, at 39.9 s | 0 |

We cannot prove that the check's two denials had this cause, since its logs do not show ties.

## What is left
A tie's *first* word can still come late, and nobody can ask for that. Since the fix, 1 of 31 such fleets had a keeper that would have denied a member 6 s into the block, for under a second. No request met it.
Only one neighbor had told it of any hold, and that one's first word of the tie came at 6.3 s. [Sending that word to all who share a loss](../patches/tie-tells-few-bereaved.patch), if they are few, did not mend it, so we have not found the whole cause.

    P=district S=49 LOAD=30 T=20 END=9 WARM=5 V=1 go test ./internal/lab/run/sim -run 'TestZZ$' -v

## Test
`TestAGatewayWhoseTieIsAboutToLapseAsksThoseWhoToldOfIt`. [The simulated check](../patches/check-in-the-simulator.patch) counts the samples as `exposed`.
