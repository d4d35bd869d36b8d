# A leaf's goodbye waits for the lease of a run that crashed at another address

Status: limit.

## Found by
A model that tried [leaves on real agents](../leaves-second-trial.md).

## How it showed
A leaf crashes, starts again, and gets another port from its NAT. It says goodbye within a keep-alive of the crash. Lookups then get `retry` until the crashed run's lease lapses, where a goodbye otherwise gives `not_found` within a second.

## Cause
In both of these runs, both sites are sure. Run 1 of the leaf renews at time 0, and its NAT then forgets it. Run 2 calls from another address at 2 s, and says goodbye at 4 s.

- **Run A:** Run 1 crashed at 1 s, and run 2 is its restart.
- **Run B:** Run 1 goes on. Run 2 is a second machine with the same id, whose disk is a copy of the first's at 1 s.

Run 2 knows and sends the same in both. No call passes the NAT to run 1, which may say nothing until its keep-alive is due: see L5. So the hosts receive the same in both until then.
In A, L3 demands a denial by 5 s. In B, run 1 is joined and can reach both sites, so L2 forbids an unmarked denial, and L4 forbids the mark. The right answer wins over the quick one.

## Fix
None for that. A run that answers from the same address does end the one before, since no twin can. The wait ends within K + 20 s of the crash, which is what L3 allows for the crash itself. The outage is dated as a span.

## Cost
None.

## Tried in vain
Nothing. A run could name the one before it from its disk, but so would the copy in run B.

## Checked by a second reader, a model
The proof holds. Neither boot numbers, nor a run that names the one before, nor a call to the old address tells A from B before the keep-alive is due.

## Test
`TestOnlyAGoodbyeFromANewAddressWaitsForTheLeaseOfACrashedRun` holds the rate: all 4 leaves that have moved wait, and none of 4 that have not. The checker demands a denial once L3's time has passed for each run.
