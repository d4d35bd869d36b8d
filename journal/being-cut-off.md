# Knowing that you are cut off

**Problem.** Two control-center gateways, cut off from 160 others, repaired into a perfect overlay of two. They were
healthy, every feeder was `complete` and empty, and the audit reported 160 not found. A gateway has to notice that it
reaches under half of its fleet. The hard case is one third against two: the small side must warn and the large side
must not, so the ratio of two counts has to be right within a quarter. Idle upkeep has no bytes to spare for a gossiped count.

**Options.** All read only the neighbors' views. A throwaway script scored each on exact SKIP+ graphs of random bits, split at a
third, over 3,000 gateways of each side: the share of the small side that misses it, and of the large side that warns.

| Estimate | 600: missed, false | 60,000: missed, false |
|---|---|---|
| Mean degree of the neighbors, which the core already had | 13.7%, 14.7% | 21.1%, 16.1% |
| Distance in bits from each neighbor to its nearest | 9.6%, 7.2% | 2.7%, 2.6% |
| The same to its fourth nearest | 3.6%, 2.8% | 0.3%, 0.9% |
| The same, fourth to tenth | 5.7%, 9.3% | 1.8%, 11.9% |
| Head count of the neighbors' cells of bits, four to a cell, over all views | 0.6%, 0.3% | 0.0%, 0.2% |
| The same, six to a cell | 0.6%, 0.8% | 0.1%, 0.9% |

**Choice.** The head count. Pooling the views finds cell mates that one view lacks, counts a cell once however many
neighbors share it, and is exact for small fleets with no special case. Larger samples are worse, since views miss more
of them near the ends of the line. The fourth-nearest estimate was built first, and in the simulator had up to 4% of
the large side warning. The head count, on 12 seeds at 600: 9 of 2,400 missed and 17 of 4,800 warned falsely. At 8,000, one seed: 1 of 2,666 and 19 of 5,334.

**Remembering.** The size before is the one variable that cannot be derived again, and junk in it would raise a false
alarm. It has a checksum, and expires after a day. Junk in the views also inflates a small fleet's count:

- Remembering what two audits agreed on left a false warning in 10 of 12 seeds, in a fleet of 12 that was scrambled.
- The lowest of four audits left none, but takes about 30 s. So the proved neighbors and the saved peers count at once.

**Wrong guess.** "With under 64 ids in all views, those are everyone." The gateway at the end of a line of 162 knew 63.

**Left open.** Clean stops count as a fall too, since a goodbye tells only the neighbors.


## Across a restart, and with nothing to remember

**Problem.** A fifth of a fleet of 120 was cut off and lost power. Back on their old disks, all 24 called themselves healthy and denied the other 96, since
some 20 saved peers were their whole idea of the fleet. Two new agents at a cut-off site did the same, and had not even peers to go by.

| Question | Options | Choice |
|---|---|---|
| Where the size is kept | A line in `peers`; a file of its own | Its own. The released reader calls any other line damage, so a rollback would have logged a damaged file. |
| When it is written | With the peers; within a second of a change | The peers' saves come after 1, 9 and 73 s, and the size first counts at about 32 s. Gains under a sixteenth are ignored, which bounds the writes. |
| When a fall is forgotten | A day after each start; a day of running | Running, saved in whole hours. A rollout restarts each gateway every 20 hours, so the first would never have cleared. |
| What a newcomer goes by | Its neighbors' word; its seeds | Seeds. Neighbors would know better, but at a cut-off site they are newcomers too, and it would take a field in every Sync. |

Three things were not obvious:

- A count taken while most seeds are silent must not be kept. Otherwise the pair "remembers" a fleet of two after 30 s, and the mark goes.
- A site that is cut off from its seeds is cut off from DNS too. A name without an address counts as a silent seed.
- In a fleet of 60,000 a seed is tried again after 12 minutes at the soonest, so two lost datagrams would have marked a healthy newcomer for that long.
  Silent seeds are now tried at doubling intervals while they are the cause of a mark, and at once when another seed first answers.
- A fleet that was cut in its first 30 s counted its small side as the whole. For that long after a start, a gateway now also counts each second while it is stable.

**Cost.** Of 3,000 newcomers that joined 1,000 through three seeds at once, a third of them on 20% loss, 483 were still marked after 10 s, 29 after 30 s and 3 after 60 s:
flooded seeds are silent too. Of 100 restarts in a fleet of 2,000, none was marked when acknowledged.

**Founders.** The search found two newcomers that founded a fleet, while the only seed of one was blocked from it. The other had no seeds, so no rule about seeds
could mark it. A mark was the wrong remedy anyway, since that one could reach the seed. Every other knock on a seed that has never answered now goes through a neighbor.
At first that ended once somebody acknowledged was in reach, which left out a gateway known only as a blocked seed in 14 replays of 20. In a small fleet an eighth of the knocks on lost peers are relayed too: half took idle traffic from 73 to 111 bytes a second.

**Junk that lasted.** After scrambling, one gateway of 12 stayed falsely marked in 18 of 30 seeds. The census takes a gain that has lasted four audits, and junk neighbors
lasted a minute: their scrambled statements claimed up to 12.75 s of slack, and the dead never send another. Watches waited for the same verdicts, in 15 of 30 seeds.
The first guesses, the early counts and the length of the window, were wrong. Capping a stated slack would have hurt small budgets, so a statement now has a check,
and the audit forgets one that fails it. Then no mark was left in 120 seeds. One watch in 120 took 46 s, behind a single verdict of 40 s that has not been traced.

Estimates of fleets of 6 to 50 run from 0.6 to 1.8 times the truth. When a tenth of such a fleet died, none of 7,800 gateways was marked.

## Through the heal

**Problem.** Two agents of a control center were cut off from 98 others for 15 s while they scanned feeders. In 6 heals of 6 they gave `complete` lists that lacked running gateways, with no mark.
The mark was read from the count as each answer left. The count is back with the first view from the large side, while tenures, covers and words from the time of the cut still stand.

| Step | Runs of `fernlab chaos --vary links,pairs,watchers --shapes heals` with a forbidden denial |
|---|---|
| 56ad384 | 109 of 200 |
| The mark lasts until repair has rested for as long as a new tenure needs, and holds for every request that began under it | 15 of 2,000 |
| It also returns if repair stirs again within 18 s, and neighbors that are presumed dead no longer count | 0 of 2,000, and 2 of 4,000 fresh ones |

One of the 15 was traced: a second cut began just before the mark ended, and in a fleet of 13 the unevicted neighbors kept the count above half.
Of the last two, one was five gateways whose bits began alike, and who counted themselves as 19. The count now leaves out the quarters of the bit space that the views show to be empty.
The other was a marked denial within the small side, whose three members had lost one another for some seconds. It is left.

**Not built.**

- A fixed 15 s after the count is back. It would cover the same runs only by making DNS fail for that long after every heal.
- A flag in each report that its sender is cut off. It would cover a far member of the small side that learns of the heal after the origin has come to rest.
  No run showed that, even with 10 of 100 on a round trip of 2.7 s, and one gateway with a wrong `expect_gateways` could then mark the answers of others.
- Giving up tenure when the count comes back. Counts also dip in storms, and that would have slowed the answers there.

**How soon it clears.** With 400 of 2,000 cut off for 30 s, the last false denial came 1.0 s after the heal, and the last marked request began at 4.5 s. After a cut of ten minutes the figures were 0.8 and 3.6 s.
With ten of those cut off on a round trip of 2.7 s, the last mark came at 25 s, since the waits grow with the round trip.

**Wrong guesses.**

- "Any dip below half may begin a mark." When a scattered fifth of 1,500 died, 18 of 12,000 answers were then marked, against none before. A count that no answer has asked for must now be under a third, and none is.
  When a scattered third died, 121 were marked, against 144 before.
- "The count changes only when the neighbors do." A view alone can bring it back. That went unnoticed until the next denial, which was marked 45 s after the heal.

**Left open.** A gateway that has regained over half of its fleet is on the large side. After 18 s it denies the rest without a mark, as every gateway there does.
The first denials of a cut can also come before the count has fallen.
