# Two fleets that meet

**Problem.** All five denials in 5,000 wide runs were merges. Each fleet's tenures know nothing of the other's ids, so they deny them until repair has brought a member of the other into range.
On field links that took 0.3 to 1.2 s from the moment that a gateway was given the tie, and up to 2.4 s with some slow links. Most of those denials are excused as a heal is, and are wrong all the same.

## Options

| Option | Outcome |
|---|---|
| An operator founds each fleet, which draws an id | Prototyped earlier: no denial in 513 merges. But a fleet that has lost all disks then needs an operator, and repair must work from any state |
| Refuse unknown ids while the roster has a sign of being short | Not built. Signs also follow mass joins and black starts, and last 8 s or more |
| Enlist the other fleet's ids, and veto what is new to the roster | Not built. Thousands of ids take far longer to arrive than repair does |
| Name the fleet in the first datagram, and spread a doubt. **Chosen** | Below |

The doubt is kept by origins, and not by deniers: the answer is the last step, so the word has the most time to get there, and one rule covers lookups, ranges, collectors and watches' searches.
Each receiver judges the word by its own roster. That is what keeps a small site's doubt of a large fleet from spreading into that fleet, and what makes a stale roster harmless.

## Results

Both fleets looked up and listed each other for 10 s from the tie, in 4 or 8 simulated pairs for each cell, half of them with their ids mixed. The tie was a restart with a seed in the other fleet.

| Fleets | Denials, before | After | The last, before | After | A fleet's ranges of its own ids, p99, before | After |
|---|---|---|---|---|---|---|
| 40 and 2 | 66 | 39 | 0.54 s | 0.29 s | 0.4 s | 0.4 s |
| 40 and 12 | 88 | 48 | 0.75 s | 0.34 s | 0.2 s | 0.4 s |
| The same, a quarter 300 ms away | 170 | 91 | 2.40 s | 1.85 s | 1.9 s | 2.4 s |
| 200 and 10 | 49 | 30 | 0.60 s | 0.40 s | 0.4 s | 0.4 s |
| 60 and 60 | 157 | 76 | 0.84 s | 0.49 s | 0.4 s | 1.9 s |
| 150 and 150 | 111 | 65 | 1.15 s | 0.89 s | 0.5 s | 2.5 s |

With a planted pointer for the tie, denials fell by two fifths to two thirds. With a newcomer that has a seed in each, they fell by only a tenth to a fifth: it knows neither fleet, so the first datagram between two members comes late.
What is left is the time that the first datagram, its answer and a few hops take. The saved pair's case has 1 denial where it had 11.

In 600 runs of `chaos --shapes merges`, 5 had a forbidden denial against 8, and 13 a refusal against 12. The refusals are nearly all the same seeds, with budgets of 8 to 32 datagrams a second.
In ten seeds that still deny, the first denial came at most 0.18 s after the first datagram could have arrived, and in three of them before it. 300 heals and 300 cold starts failed as before: 2 and none.

**Cost.** Where both fleets have over 32 ids, ranges in the other's stretch wait about 2 s, once. So do a small site's ranges in a large fleet, and up to 8 s on slow links, against 4. A member's knock on a seed that has yet to answer carries up to 32 ids.
It is one more mechanism, of about 250 lines, for a gain of under a second on field links. It was not measured at thousands, where repair takes longer and the gain should be larger.

## Wrong guesses

- "The doubt must last as long as a new tenure takes." Ranges then waited 4 s, and no further denial was prevented. A merge is far quicker than a repair among the dead.
- "Any stranger's datagram shows that the merge goes on", and "the doubt grows with the link as other waits do." With budgets of 8 datagrams a second, three seeds were then refused in 12 replays of 24, against none. One slow gateway's word held its whole fleet. With a cap, and only wanted strangers, it was 1.
- "A second is enough from the first datagram on." With the way back blocked, the next knock came after 1.1 s, and one doubt had lapsed 5 ms before its renewal. A doubt now begins with a fade's time more. The table is from before that, so a range that waited 2 s there now waits about 3.

**Left open.** With the way back blocked for a second, 1 of 120 seeds still had a denial, 2.9 s after the tie. The pointer had been given up in the block, no datagram crossed for 2 s, and the doubt lapsed.
A renewal that gains under a third is not passed on, so only two thirds of a doubt's time are sure.

## One table of notices: not built

The review proposed one table of expiring notices for stranded, adrift, apart and the vote. Agents of 0.5.0 speak only the four old forms, and a mixed fleet must be marked as theirs is, so each form would still have to be read, passed on and ended.
The table would come on top of that, for one release. They also differ in what matters: only stranded may lapse, adrift and apart must outlast their source's run, and a vote goes one hop.
What they did share, the check against junk, is now `base.Checked`. The table is worth another look once 0.5.0 is out of use.
