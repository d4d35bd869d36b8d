# How the roster spreads

## The problem

[Gossip and pulls](roster.md) cost a bystander 553 bytes for each new id, among 8,000 with 9 joins a second. They also kept all digests apart, so only 8% of rosters were trusted meanwhile.
And they made [a cold start](cold-start.md) grow with the square of the fleet. These are two jobs: a trickle that must reach everyone soon, and a bulk that must not flood anyone.

Figures are single simulated runs on field links, on a busy virtual machine.

## The trickle

| Option | Bytes for each bystander and id | Trusted meanwhile | Join p50; p99, s |
|---|---|---|---|
| Gossip, as in 0.5.0 | 553 | 8% | 4.8; 5.3 |
| A numbered series of bulletins, which [lost](patches/roster-series.patch) | 53 | 92% | 4.6; 5.6 |
| **Bulletins down a confirmed tree** | 29 | 100% | 5.2; 6.0 |

Those are 180 joins in 20 s among 8,000. Over the two minutes of `rejoin` the confirmed tree takes 25 bytes, and the series was measured at 26 before: it pays mostly to open and close.
The patch applies to 006bf821.

In the series, one editor numbers its bulletins, and says when the next is due. A roster that lacks one keeps silent and asks. That needs no confirmations, but has three costs.
A lone newcomer is still gossiped. An editor's death silences every roster, just when a storm needs them. And it hid a gateway in a merge (`TestALargeIslandBringsNoExpiredIDBack`).

The tree that was kept has no numbers and no appointed editor. Ids form a set, so any gateway may issue any of them in any order, and nothing rests on there being one editor.
Safety is as it was under gossip: a newcomer waits until its id has spread, and a roster that missed it sees that in a neighbor's digest. Three things are new:

- A newcomer's neighbors tell it the short wait only once its id has come back down to them. Otherwise they gossip it, and the wait that they told allows for that.
- A delegate that does not confirm in three tries is replaced by gateways from its own view.
- A roster remembers what its last 32 changes added to its digest. It does not pull from a neighbor whose digest those explain, and waits two timeouts before it pulls from any other.

**The price** is about 0.5 s on a first join, which is the wait for a batch. A return does not wait.

**The aim of 16 bytes is missed.** A second of joins costs a bulletin of 140 bytes and a confirmation of 70, of which 132 are headers and seals. Brief headers would give about 19 bytes, by arithmetic.
Without confirmations the search found no short roster in 20 mass joins, since digests catch the misses. That was not kept: it would make the last safeguard the usual path on a lossy link.

## The bulk

| Option | Built | Outcome |
|---|---|---|
| Gossip, and pull at random until quiet | 0.5.0 | 150 kB for each of 8,000, at rest after 32 s |
| No gossip before the founding | [Earlier](simulator.md#mass-joins-and-cold-starts) | It saves 44%, and each roster still differs |
| Gather all ids at the editor, and send them down | No, reasoned only | Nothing tells the editor that it has them all. If it dies, the next has a part, and would trust that. Its 46 neighbors would each want the whole list from it |
| Hold only what a gateway needs | No, reasoned only | An origin plans its ranges from its own roster, and the outage record needs all of it |
| **Build outward** | Yes | 19 kB for each of 8,000, and 99% are trusted 2 s after the founding |

An acknowledged gateway knows who runs out to its second neighbor on each side. It asks the farthest neighbor in that stretch for what lies beyond, so all stretches nearly double with each round trip.
There is no root, everyone serves about as much as it asks, and reaching both ends of the line is evidence that nobody is left out. Ids come in order, so they take little more than a byte each, and rosters share their pieces.
Nothing is sent before the founding, so the roster cannot hold that up.

At 8,000 the start took 102 CPU-seconds and 1.9 GiB, against 314 and 3.9, and was at rest after 16 s. The last 1% are those who met a trusted roster before they had begun, and wait as a newcomer does.
Larger fleets were not run. On real sockets, 8,000 on five cores took about 30 s from joining to 88% trusted in one run, and had a third of the ids by then in another. Both were before the last savings.

Asking only one neighbor left 74% of 400 trusted a second after the founding. Asking the next one beyond the stretch in its place gave 85%, and asking both while the stretch is short gives 97%.

Rosters from disks, and gateways of 0.5.0, trust what has stopped growing. That holds only if all take part in their gossip. So a gateway that hears such gossip before the founding does as 0.5.0 did, at its cost.
One that is building answers no pull, or its puller would take a part for the whole.

## The search

`TestNoTrustedRosterLacksAnAcknowledgedGateway` looks at every roster every 50 ms, through mass joins, merges, cold starts and black starts. Editors and districts die, and links rain, fade or go by satellite.
A fleet gets 5 s from its first edge to another, since those far away cannot know at once. `-seeds`, `-first` and `-largest` widen it.

It found no short roster in 600 runs of up to 220 gateways, nor in 80 each with 5% and 50% of 0.5.0. Those were on a build before the last three fixes, and before merges had long rosters.
A search of fleets up to 1,500 was stopped unfinished, for want of CPU.

After the changes for a black start it found none in 410 more runs, nor in 100 each with 5% and 50% of 0.5.0. In two merges, under six sevenths were trusted at the end: seed 54000, and 53109 with 50%. In the first, which passes on 17560659, those on satellites were still pulling, and a dozen others from them. A new id then cost each bystander 25 bytes.

With the newcomer's wait taken out, it fails 13 mass joins of 20. With signs taken out it still passes 20 merges of up to 220, where digests alone silence everyone within the 5 s. The unit tests cover those.

## What failed

- Any gossip at first sent a gateway that had yet to build back to the old way. On full cores a straggler's gossip then took all 8,000 back, and the start collapsed. Gossip now says whether it comes from the old way.
- Building only while the processor was prompt never ended on full cores. It now goes on with smaller answers, and pauses only at a lag of 0.5 s.
- Joiners issued nearly as many bulletins as the editor, and the cost was 54 bytes. We guessed that their tables were not whole yet, and held them back until those were. That held up the true editor too, and ids fell back to gossip.
  The main cause was that a note of time zero passed for recent in a run's first seconds, so that every neighbor seemed to have just failed.
- Neighbors pull from an acknowledged gateway that has shown no digest, and one on 64 kbit/s answered only while its link was clear. Their questions kept it full for minutes, so it neither answered nor caught up.
  Garbage seed 100002 of `--shapes merges` failed to fall idle in 4 replays of 6, against none on 0.5.0, which by reading has the same loop. With such a gateway left alone for 4 s, and short answers from a busy one, none of 10 failed.
- In a crowd a newcomer's adjacent neighbors are joiners too, so nobody told it that its id had come down. The last of 260 joins took 10.5 s, and now takes 8.8 to 9.7 s over six seeds.

## Left open

- A pull took a round trip for each page. It now has [a window](cold-start.md#the-roster-took-a-round-trip-for-every-510-ids), but not on a slow link.
- An editor issues five bulletins a second at most, which is 300 to 1,200 ids. Beyond that, ids fall back to gossip. When 534 join 3,466 at once, the roster took 82 kB for each, against 322 kB.

## An empty disk among full ones

The search above gave black starts only short rosters. With up to 60,000 ids on the disks, 6 runs of 160 had a trusted roster that lacked an acknowledged gateway.
The four that we traced had begun empty. Neighbors with disks answer no pull until they have joined, so such a roster was quiet, pulled from another like it, and took that for the whole. By reading, 0.5.0 has the same rule.

Counting the quiet only from its own join left one of three seeds failing, where one slow pull filled the whole wait. Not counting it while pulls fail did not mend that one either.
Now an empty roster that has heard the gossip of disks, or of 0.5.0, waits 15 s longer, so one of those is trusted first.
With that, none of 240 such runs had a short roster. In four, under six sevenths of the rosters were trusted after two minutes, as in four of the 160 before. That was not traced.
