# Repair rules

## Problem

The published rules reach SKIP+ in 11 rounds from a line of 1,000, with a degree of 999 and a million messages from one node in a round
(our model of them, in the lab). We have 32 datagrams a round, loss, and dead ids.

## The rules

A gateway holds each pointer as a neighbor or as a candidate. A candidate is in one of these states; `contact/candidate.go` has the table of transitions.

| State | What is done about it | How it ends |
|---|---|---|
| Chosen | It is wanted, and is challenged | Its echo makes it a neighbor |
| Runner-up | It is wanted, but waits for nearer ones that would displace it | They answer, or one of them is overdue |
| Screened | It may be junk, so it is challenged before it is handed on | It echoes |
| Surplus, then offered | It is not wanted. If it is held, it goes to its heir | The heir confirms |
| Rival | It has echoed for an id that a neighbor has | The neighbor goes, or the two are twins |
| Knocking, or spared | It is a seed or a lost peer, and is tried for ever, slowly. A hub that is known to live is spared most tries | Whoever answers there is taken in |

A candidate that stays silent is dropped, unless it is held. It then becomes a lost peer.

Neighbors send each other their stable sets, called views, as changes with a digest. A gateway applies the SKIP+ rule to
its neighbors and their views together, and challenges whomever that selects. Only an echo makes a neighbor, so dead ids die
out. If another id answers at the address, that one is kept instead, though a neighbor that had been heard there is still tried to its verdict.

A pointer that may be the only link is never dropped. It is handed to a neighbor that lies strictly between, and let go only
when that neighbor confirms. A hub with more callers than it can answer passes them on in batches and keeps nothing,
because each will call again until somebody says that it was passed on. [Convergence](convergence.md) argues why this reaches SKIP+ from any state.

## Choices

**Views, as changes with a digest, one in flight for each neighbor.** A full view is 650 bytes, so telling 46 neighbors would take four rounds.
One message, Sync, is first contact, proof, probe and view. With one change in flight, order needs no sequence numbers, and any mistake shows in the digest.

**No repair queue.** What to send is derived from the tables when the gate has room. A queue would need a cap, a policy and its own recovery from junk.

**One hand-off rule.** The starting design let a pointer go on any of three kinds of word. We use only "x has taken w". When x has it already, that is the same message
and the journey ends there.

**Leads are keyed by id and address.** By address alone, two gateways could each hand the other "the same" pointer under different ids, and both drop it.

From a shuffled line of 1,000 this takes 2.5 to 3.4 s, with at most about 180 pointers. A merge makes 1.0 to 1.2 times the neighbor changes needed; a cold start 3.5 to 4.5 times.

## Hubs

`start-in-star` at 8,000 never drained. Everyone kept the hub in its lost set and knocked every 10 s, which took over half of its link, and each answer made a temporary pointer.
Dropping the entry on word from a third gateway would break the rule that a last link is never dropped. So the word names the hub, and the entry stays, at a seed's pace.

We looked for a design without the bottleneck and found none. A stranger knows one address, so one of its datagrams must cross the hub's link: 1,430 a second, or 5.6 s for 8,000.
The hub can answer only 240 a second, however cheap the answer, which is why it passes them on in batches. In a star of 60,000 it now lets in about 1,300 a second. A smaller knock
would gain at most a sixth, as 67 of its 85 bytes are headers and seal. What is left is the tail of those whose knock or hand-off was lost, and a gentler backoff shortened that:
a median of 6.9 s against 8.1 s at 2,000, over four seeds. When 8,000 rejoin a fleet of 60,000 (seed 301), the last join now takes 10.0 s, against 17.6 s. The median is still 4.5 s, and storm p99 4.8 s.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| A hub with 2,500 dead pointers had not tried 17% of them after 18 s | Each pass began at a random lead | Take turns |
| Then a flank at 60,000 made 2,000 neighbor changes and was not done in 14 s | Taking turns in id order went farthest first. Each new neighbor's view offered the next one along | First tries go nearest first; only retries take turns |
| 1,535 temporary pointers at the last gateway, drained at 86 s of the 90 allowed | Junk was handed toward its id unchallenged, and random ids nearly all lie past the end of the fleet. Our own scenarios planted junk near real ids, so only the independent check saw it | The holder challenges first. Drained in 5.8 s |
| After garbage, 16 gateways formed their own overlay for 52 s | Above 12 waiting callers a gateway passed them on unanswered, so a live address missed all its tries | The threshold is 48, answers and challenges alternate, and an isolated gateway knocks every 4 s |
| An in-star of 8,000 took 41.6 s | The hub spent its whole share on tiny batches and never challenged its own leads | Batches go twice a round |
| 8,000 rejoining through one hub at 60,000 took 23 s, though the hub passed on 1,100 a second | Those already in were never answered, so they kept knocking and took most of the link | Whoever calls them says that they were passed on, and they stop |
| At 60,000, in the simulator and on real machines, temporary pointers had not drained 20 s after a district came back | Joined gateways kept their start-up pace of knocking on the seeds, and lost peers were rediscovered one slow knock at a time | Our first fix, answering knocks without state, made it worse: the answers took the seeds' whole budget. Now a joined gateway knocks at a pace set by the fleet's size, and one lost peer's return retries all of its outage. Drained in 5 to 9 s |
| Planted junk held out true neighbors for a whole verdict: exact in 8.9 s, storm p99 6.4 s | | A neighbor that has never been heard steps down to a lead after three tries: 4.4 s and 2.7 s |
| Joins beside a seed never finished | A knock on a seed that was also a neighbor read as "you are not my neighbor" | Knocks are marked |
| The chaos search hung | A junk round-trip estimate scheduled a retry in the past | Such estimates are checked on every call, not in the audit |
| After junk in every variable, a live gateway was denied for up to 38 s (5 of 12 seeds) | Junk lasts until the audit, which came every 20 s, or 40 s if its own timer was junk. The chaos search asks only after repair, so the independent check found it | The audit comes every 8 s |
| 2 of 100,000 chaos runs never fell idle | A poll's retry was gathered like any query, and caused the next poll | It is never gathered |
