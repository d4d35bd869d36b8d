# Clients within their limits took an agent past 64 MiB

Status: open. Slow watchers, a batch in an outage, idle connections and downs that are held back are each fixed. Clients now get only what the gateway leaves. A live watch of 60,000 still passes it if their profiles are near the longest, and have under half their text in common with those beside them.

## Found by
A model testing crashes, hangs, leaks and guards, and one that used every limit at once.

## How it showed
Each of these passed 64 MiB: 400 watchers that read 5,000 bytes a second while gateways restarted, a full batch whose agent lost its link, and 2,040 idle connections at each of four addresses.

## Cause
- Each watch had its own copy of every waiting event, and a reader took all of them out of the count at once. The 262,144 that may wait took 59 MiB.
- A batch that was given up made all its 65,536 results together.
- The limit on connections was for each address, and they were charged to no memory.

## Fix
| Part | Change | The script's peak now |
|---|---|---|
| Watchers | An event is held once for all watches, and a reader takes 8 at a time | 50 MiB |
| Batch | Each result is made when it is read | 52 MiB |
| Connections | All addresses share them | 36 MiB |
| Held downs | Watches share one copy, which is made whole when it is read. Each watch keeps a bit for it | In a test, 0.2 MiB for 400 watches of 500 dark, from 57 |

The shares of requests add up to 43 MiB, and connections to 20 more, which cannot fit beside 20 MiB of program and runtime. So while they hold over 36 MiB together, idle plain connections are closed.

## All limits at once
One agent in a fleet of 40 had 400 watches, 1,450 idle and 240 TLS connections, 400 pipelined lookups, 90 ranges, a full batch, pictures, unfinished heads and DNS. Others restarted several times a second, and its link went out for 12 s at a time. All ran on three busy cores.

| Build | Length | Peak |
|---|---|---|
| With a copy of each event for each watch | 60 s | 68 MiB |
| With shared events | 75 s; 65 s | 69; 66 MiB |
| And closing idle connections | 80 s; 20 minutes | 64.1; 65 MiB |

Up to 23 MiB were stacks. The collector ran almost without a pause, and took a third of the core.

The 20 minutes, on d39c93b, had 4,530 restarts and 9 outages. All 2,557 lookups of the agent found it, apart from those in an outage or the 30 s after. Then its descriptors were the 15 that it began with, no request was under way, and 400 watches were admitted.
Of goroutines, only the capped pools for DNS and lookups had grown, by 64 and 16. Of 13,053 requests with TLS, 384 found their connection closed, which was not traced.

A second run of 20 minutes, on 9914fce5, had a fleet of 24, 256 TLS connections, half of the watches with `down_after`, 1,258 restarts and 10 outages, on two busy cores. It peaked at 60.0 MiB, with no change since that should explain the difference.
All 2,141 lookups outside an outage and the 30 s after found the agent. None of 19,772 requests with TLS found its connection closed. With 290 TLS clients, 275 did in 50 s, as newcomers replace the longest idle. Idle workers now end after 10 s, so descriptors and goroutines were back where they began, but for one of the collector's.

A third, with held downs shared, had a fleet of 24 with long names, 1,294 restarts and 10 outages, on two busy cores. It peaked at 55 MiB. Its script was written anew, and its lookups and ranges came in bursts, every 3 and 4 s.
All 1,963 lookups found the agent but for 182 in or just after an outage, which were not-found. Afterwards no request was under way and 400 watches were admitted. It had 16 descriptors, against 15 before, which was not traced. Goroutines were not counted.
Each of the ten fuzz targets then ran for five minutes with no failure, on less than a core each. The race detector found nothing in the root package, the client, the runtime and the ways in.

A fourth, with the third's script on a later build, had 1,307 restarts and 10 outages, on three cores that tests shared. It peaked at 55 MiB. All 2,007 lookups found the agent, and 182 more in or just after an outage were not-found.
Before and after, it had 20 goroutines and 15 descriptors, no request was under way, and 432 watches were admitted. A count of 16 came just after the script's own request, which may explain the third run's.
Its 1,450 idle clients found their connection closed 119,025 times, and those with ranges about once for each range.

## Beside a whole fleet
Clients could hold 36 MiB beside any watch. Now the agent reads its live memory after each collection, and gives them what the gateway leaves, down to 6 MiB. That counts the roster and the register too.

These are peaks in MiB under `TestClientsCannotSwellTheAgent`'s clients, with a stored record of 60,000, in two or three runs each. Ballast of 14 MiB stands in for the core's list of a live watch. No real fleet of 60,000 was watched.

| Bytes in a name | 40 | 100 | 230 |
|---|---|---|---|
| The record alone: before | 67 to 79 | 70 to 79 | 77 to 81 |
| Now | 59 to 60 | 58 to 60 | 57 to 62 |
| With the ballast: before | 84 to 95 | 86 to 93 | 95 to 98 |
| Now | 60 to 62 | 61 to 62 | **69 to 70** |

The second row is from an earlier form of the fix. Closing further connections in place of having them wait peaked at up to 66, as each got a goroutine first. Making clients wait for their garbage to be collected showed no gain.

With the soft limit then lowered from 46 to 42 MiB, the longest names without ballast peaked at 61 to 64 in the test binary, which has 3 MiB more of program. Fewer places for connections saved 2 MiB, but kept a health check waiting for up to a minute.

## Profiles that resemble each other
A watch and the record now hold a profile as its difference from a neighbor's, where that saves half (`base/alike`). Otherwise they hold it as it is, so nothing grows.
With 13 MiB of ballast and names of 230 bytes, three runs peaked at 61.0, 61.4 and 62.3 MiB, against 69 to 70. Those names are padded with dots, which is the best case. A test demands the same room where a feeder's profiles share three quarters.

| Option, by calculation for 60,000 of the longest | Saves, MiB | Why not |
|---|---|---|
| Smaller entries in the watcher and the ledger | 5 | About 8 are needed, and every field would need a narrow type of its own |
| Compressed blocks of 64 | Up to 13 | The watcher and the ledger change at different times, so each needs its own. Text that does not compress would take double |
| Profiles on disk | 14 | A frozen disk would hold up watches, and a gateway may have no data folder |

## What is left
- With the ballast and the longest names, if those have nothing in common, 45 MiB are live before any client comes. The program takes 11 more, and Go's runtime about 12. Only smaller entries in the watcher and the ledger, or profiles on disk, can mend that.
- With the ballast and short names, a full batch just as all 60,000 go dark peaked at 67 to 68, and at 67 without the fix. Refusing that batch is the other choice.

## Cost
A reader takes the node's mutex for every 8 events. Clients whose idle connections are closed must connect again. When 1,450 did so every second or two, 39% of their health checks got 503.

## Tried in vain
A soft limit of 42 MiB in place of 46, through `GOMEMLIMIT`, peaked at 63 MiB in 50 s. What is live sets the peak, and the collector would run as hard for every large fleet.

## Test
`TestAFullBacklogOfManyReadersTakesLittleMemory`, `TestEachReaderGetsAllItsEventsInOrder`, `TestABatchThatIsGivenUpHoldsOneResultAtATime`, `TestAddressesShareTheirConnections`, `TestIdleConnectionsGiveWayWhenRequestsNeedTheMemory`, `TestDownsThatAreHeldBackFitTheMemoryOfWatches`, `TestDownsOfAWholeDistrictFitTheMemoryOfWatches`.

`TestClientsCannotSwellAnAgentThatKnowsAWholeFleetOfLongNames`, `TestAReducedAllowanceRefusesAllButLocalRequests`.

The case `nothing in common` of `TestAFleetOfLongProfilesLeavesClientsTheirMemory` is expected to fail.

## The DNS flood that was none
On a busy machine the test with long names passed 64 MiB in 2 runs of 18. The peak rose by 8 or 9 MiB during its flood of DNS queries, so that was blamed. Wrongly: with the flood left out, it still reached 60 to 61.
A heap profile showed the first save after an upgrade, a second after the start. It held the 48,000 ids that are not retired three times over. It now makes their table 512 at a time.

| Build, on three cores | Runs | Peak, MiB |
|---|---|---|
| Clients wait while the heap is past the collector's goal | 9 | 60.0 to 65.2 |
| The smaller save (kept) | 10 | 57.6 to 62.4 |
| Both | 10 | 57.7 to 60.9 |

The wait gains too little to tell from noise, so it was dropped. Soft limits of 38 and 35 MiB had changed nothing. The test has its plain limit of 64 MiB again.

## Clients that come first
One run with long names, on cores that simulations shared, peaked at 80.7 MiB. By reading, clients that came before the agent's first look at its memory got all their limits, and kept them.
They now get the least until the record is read, and what the gateway holds beyond 6 MiB counts twice. That run was not reproduced, so the cause is inferred.

Seven runs since peaked at 54.3 to 63.6 MiB, and seven with no record at 61.1 to 63.0. So there is little slack in the test binary, of which 16 MiB are program.
With no record, the last 6 MiB come with the DNS clients, which are charged to no allowance. Resting the UDP reader while all its slots are taken did not change that (62.1 to 62.8). Charging DNS to the allowance was not tried.

## Later findings
[DNS is now charged](r045-dns-clients-are-not-charged.md). With certificates, [the proofs of a whole fleet](r093-proofs-of-a-whole-fleet.md) add 9 MB to all the figures above.
A whole list that waits for its reader took 22 MiB with the ledger, where 20 are left for them. Each waiting event now takes 80 bytes in place of 144, and a down no longer keeps a second copy. `TestAWholeFleetThatWaitsForItsReaderLeavesClientsTheirMemory` passes.

A full batch just as all go dark still peaks at 66.7 to 67.9 MiB in the test binary (four runs). `TestAFullBatchJustAsAWholeFleetGoesDarkFitsTheMemory` is expected to fail. A heap profile shows 38 MiB live: 14 of ballast, 11 of ledger, 6 of events that wait for the disk, and only 2.3 for the batch.
So refusing the batch would not be enough, and it would break the promise of one full batch. The waiting events are next: each holds four `time.Time` and its own copy of the profile. That was not tried, nor was anything for long unlike profiles.

Readers of the history do not hang the agent. With 340,000 events, one `outage --history` took 1.8 s, four took 22 s, and 24 took 155 s, as readers in a crowd rest three times as long as they work. Six more got `retry` for the limit of 24. The slowest lookup meanwhile took 64 ms, and the agent peaked at 30 MiB.

## The peaks that came by chance
The test with long names failed a run of CI at 65.5 MiB. A trace of the runtime's figures, every 0.1 s, showed three causes.

- The agent's first look at its memory came after its doors had opened. A batch that was charged, but not yet read, then hid the whole record, and clients got their full limits. That is probably the run of 80.7 above, too. It now weighs itself before the doors open.
- DNS clients were charged but never refused, so they came on top if they came last. Their 4.3 MiB are now kept free. An agent with DNS and a whole fleet's record has that much less for the API.
- The lobby let in all 2,048 connections before the first had been read and charged. It now gives them a turn after every 16.

| Peak in MiB, three at a time on three busy cores | No record | Long names |
|---|---|---|
| Before (15 runs each) | 58.9 to 63.1 | 55.4 to 67.7 |
| With the second fix (18) | | 54.8 to 70.6 |
| And the first (24 each) | 57.9 to 63.9 | 54.2 to 56.1 |
| And the third (9) | 58.0 to 59.6 | |

In vain: a smaller stack frame for a waiting watch, so that Go could halve its stack, saved nothing. Test: `TestAChargeHidesNoneOfARecordThatIsReadMeanwhile`.
