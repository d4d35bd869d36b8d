# A center's first watch

## The problem

On real machines, a center that watched 60,000 gateways with certificates needed 18 to 135 s for its first `synced`, or never got there ([time.md](time.md#what-stands-in-the-way)). The simulator, where computing is free, needed 6.5 s.

**The floor is about 3.5 s.** Each gateway must be asked once, and half of the budget does that in 2.9 s. A few round trips come on top. Each answer needs two signatures checked, at about 80 µs on those machines, which is 3.2 s of three spare cores.

## How it was traced

The records and profiles of four real centers showed what happened. To try changes, [a rig](patches/wide-watch-rig.patch) gave one simulated center the CPU time that its turns really took, times a factor, and a socket of 1,600 datagrams. Its checking workers were modeled, and signatures were faked.
The rig holds only 8,000 gateways: 20,000 took five minutes of four cores. The machine was full of other work, and each figure is of one run.

| Guess | What we found |
|---|---|
| Signatures are checked under the mutex, or on one core | Wrong. They took 17 s of a real center's 59 s of CPU, all beside the core. The core's turns took 33 s |
| Proofs are fetched one at a time | Wrong. Nearly all came with their message |
| It asks for more than it can read | Right. It asked for 12,288 ids at once. In the rig, two thirds of the first second's answers overflowed the socket, and each loss cost retries |
| `synced` needs the whole fleet to be quiet | Right. One real center had all gateways up after 17 s of `rejoin`, and was never synced |
| One slow machine stalls it | Right, twice. One search could take all the rest of the line, and hold it until its first page was answered. And the pages of a dead district used up the room for all others, which fits one center that listed few gateways for 11 s |
| Work grows faster than the fleet | A little. Ten passes a second each looked at every member eight times, which was a quarter of the core's time |

We had not guessed three more causes.

- **Each gateway was called twice,** once by the search and once by the watch, and had three signatures checked.
- **Each checking worker took a turn of its own,** so the socket got one turn in as many as there are cores.
- **The center flooded its neighbors.** When the district returned and was slow to answer, 5,000 answers a second came through relays with default budgets. Whoever was reached that way then seemed silent. One center suspected gateways all over the fleet, and the two together suspected the living 4,716 times.

## What each change gains

| 8,000 gateways, with the center's CPU time tripled | First `synced` | The core's CPU |
|---|---|---|
| Before | 18.6 s | Not kept |
| Pages and questions slow down with the lag, one goroutine hands checks back, passes are cheaper, no search takes more than a page, and a wide list has no last call | 7.6 s | 1.6 s |
| The first list is chained | 2.8 s | 0.75 s |

The second row's changes were not timed apart, but for two. All were up after 11 s before, so the last call cost 7 s. A pass over 30,000 took 2.8 ms, and takes 0.57.
By the last row, the rig's gateways shared their checks of certificates, which spared the workers a third. They were not what held it up.

With the time doubled, a watch that began amid `rejoin` was synced after 4.5 s, before chaining, and stayed so. One that began half a second into a storm among 6,000 had all survivors up within 3 s. It was synced after 7.9 s, since it had to wait for the verdicts on the dead.

## A wide list is judged by its oldest doubt

A synced list may be in doubt for 10 s. That was counted from the last moment with no doubt at all, which a fleet with 67 joins a second does not have. Above 1,024 members it is now counted for each stretch.
Such a list also becomes synced beside doubts that are under 5 s old, and arose after it was opened or last had cause to go stale. It is then as true as a list that was synced just before they arose.
[The first watcher](watches.md#rebuilt-on-tenure) judged each member by itself, and stayed synced while a minute behind, since a member's clock began only when the watcher got to it. Here a doubt inherits the age of any that it touches.

## Chaining

An answer to a watcher names the gateways beside its sender, and says whether its tenure covers the gaps. A search learns no more from its call. It takes such a gap for empty if its roster is whole and has nobody there, and nothing known of a block contradicts that.
The chain applies the same rule. It looks up one id in eight, follows the answers, and searches the gaps that are left. It is used once for each id of a new watch. Later lists are mostly about the dead, whom only a search can deny.

| Not built | Why |
|---|---|
| No proofs for the words of a watch's searches | It saves a third of the checks, but only an eighth of the core, and unproved words could reach other searches |
| Collectors list the pages | Their lists come without proofs, so the center would still ask each member for one |
| Passes every 30 ms, to spread the questions | Built first. With cold caches, we reckon that they would take a third of a core at 60,000. A line of members now spreads one pass's questions |

## Among 60,000 real gateways

One run of each scenario had all but the chaining. In `rejoin` both centers were synced, after 20 and 21 s. Filling took 13 s of that, at 4,300 gateways a second, and the sockets dropped about 7%. The living were suspected 287 times, where it had been 1,974. In `storm` that fell from 4,716 to 196.

But no center was synced in `storm`, and a crash was seen after 20 s at the median. A flank that passes over a dead district counts only once it vouches for the gap, which seems not to have happened there. Doubt then crosses the district by half a page for each verdict, and the roll call found most of it.
So when over half a page in a row comes into doubt, a wide list is now *sounded*: one member in each half page is asked. In a test where no search ends, 3,871 of 4,000 dead were in no search after 5 s, and now 95 are.

## Through a partition

`TestTwoCentersRecordALargePartitionAndItsHeal` has the agent's own recorder behind two simulated centers, one on each side. With `-partition-fleet 30000`, one loses 10,000 gateways and the other 20,000.
Both lists were right 15 s after the cut, and 7 s after the heal. Each history had one down for each of those gateways and no other, with the right mark, and an up with its outage's id. The API, the quiet feed and the alerts are not in that test.

## What stands in the way

- **Chaining and sounding have not been timed among 60,000 real gateways.** The rig's 94 µs a gateway make 5.6 s there. The profile is flat, but for opening each answer twice, before and after its proof.
- **A list is stale while a machine's gateways do not answer.** An overrun gateway reads only its neighbors' datagrams, and an `up` needs its own word. Two machines of 250 caused nearly all suspects in `rejoin`.
- A center with no roster yet lists page by page, as before.
