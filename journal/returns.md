# Returns that cross a retirement

## The problem

A retirement takes a gateway off the outage list, so one that outlasts a return hides an outage. [The register](register.md) missed two kinds of return:

- Behind a cut, the neighbors heard the gateway before they heard of its retirement, and kept nothing.
- For 3 s after *any* retirement came in, a neighbor's Sync undid none. A short run ended before the gateway had fetched its own entry.

Neither had a test. `protocol/register/return_test.go` was written first: all five of its runs behind a cut failed, and so did the short run after another retirement.
It also has the other side, which is three ways in which a run *before* a retirement comes to light after it. To undo then would lose a confirmed decision.

## Options

| Option | Result |
|---|---|
| The retirement names the last run that its maker knew, and word of another undoes it | Not built. Runs are random numbers, so "another" may be an older one, as on a restored disk. A gateway that was dark before it was watched has no known run. One that is retired while it runs behind a cut dies in the very run that is named, and stays hidden. And no two entries would be alike, so by arithmetic a district would take over four times the datagrams |
| An undoing wins where decisions cross: it adds 2,000 to the version ([patch](patches/returns-undoing-wins.patch)) | Built. A restored center's confirmed retirement then yields to an undoing that is older: `TestTwoCentersAgreeAndWhatARestoredOneDecidesStands` fails. And behind a cut nobody makes an undoing at all |
| Each entry carries how long it has existed *at least*, and neighbors keep when they last heard a gateway | Chosen. All of the tests pass on 12 seeds, and the one with a rollout on 20 |
| The same, but a doubt ends in `dark`: an entry from a disk counts as very old ([patch](patches/returns-doubt-is-dark.patch)) | Built. A center that retires a dead gateway and restarts before that has spread loses the decision: `maker_restarts_in_a_cut` fails at the first seed |

Versions still order all decisions. An age only says whether a sighting is proof of a later run, and it is a sum of stretches of steady clocks. No time of day goes into it.
It errs only towards too young, by a tenth of a second and the link's delay at each hop. A sighting errs towards too early: an echo counts from when it was asked for, and any other Sync from 3 s before it came.
The one exception is an echo that a queue has just delayed, which can undo a retirement made within that delay of the gateway's end. That lists it as dark.

The age fits into padding that each entry had. A sighting takes 16 bytes, and a gateway has about as many as it has had neighbors.

## A wrong guess

A restart shortens an age, so a neighbor that is left in doubt asks others. At first it asked eight neighbors. With half of the other side restarted, that should have failed once in 256, and it failed at the first seed.
The test restarted gateways in the order of their ids, as a rollout by district does, and nearly all of a gateway's neighbors are near it. None of 40 answers came from beyond the restarted half.
Now it asks the furthest of eight neighbors' neighbors, once an audit, twelve times.

## What is left

Take two runs. In both, a cut begins, and the gateway runs for a while behind it and dies. Its neighbors lose power at that moment, and get it back an hour later, at the heal.
In one, the gateway was retired a minute before it started, and in the other a minute after it died. Shift the far side's events by the difference, and its power cut is that much shorter or longer.
No steady clock runs while the power is off, so each gateway sees the same in both. The same holds if it is the near side that restarts.
Ending that doubt in `dark` would undo the retirement of every gateway that a storm destroyed whenever its feeder came back, and would let an old disk overrule a decision. So the retirement stands.

[A check](limits-checked.md#addresses-and-returns) found that this needs a second power cut, before the run: otherwise the far side can measure from the start of the cut. The doubt has since been [made narrow enough to end in `dark`](bugs/n-blackout-just-after-a-heal.md).

## One restart

So [one restart hid a return](bugs/n-restart-hides-a-return.md) for no good reason. Now the fleet shares a steady clock, the timeline. A retirement's note has its time on that, and so has each sighting, which is stored.

| Option | Result |
|---|---|
| The machine's steady clock and boot id | Not built. It mends no power cut |
| A shared clock that is resumed from the disk | Not built. A center that restarts in a cut would date its decisions too early, and lose them |
| Every run begins a timeline, and Syncs alone spread the senior one | Built. 100 gateways had seven or eight after 41 s, and one after 81 s, so two of six new tests failed. Its few bytes also changed every simulated run, and several seeded tests of other packages failed, two with a denial. Those were not traced |
| Only a gateway with a standing picture or a register begins one, and whoever takes one up tells six neighbors | Chosen. Other fleets send nothing new |

The simulated tests then passed, but a real center still lost the time at its restart: the outage record's copy of the decision has a shorter note, which won the tie. The longer now wins.

A note grows from 6 to 14 bytes. By that arithmetic a datagram holds about 20 single retirements, where it held 30.

## Two restarts

That was still wider than the limit, and there were now three mechanisms: ages, the timeline, and questions to distant gateways.

| Could one do? | No, by argument |
|---|---|
| Ages alone, stored | A stored sighting needs to say how long ago it was *at most*, and a power cut is of unknown length |
| The timeline alone | Two readings of it differ by seconds, so it misses a short run just after a retirement. And a site that lost power and backhaul at once is on a timeline of its own |

So the timeline decides where it is sure, ages decide the rest, and the timeline gives them back after a restart. At first an age could overrule it, and then a timeline that leapt ahead undid retirements. It still would where a sighting is on no timeline or another, so none is resumed under another offset of the machine's clock. The questions went: whoever takes up the timeline knows what they asked for.

| What hid a return | Now |
|---|---|
| Two restarts of a lone center's process | The timeline is stored by the machine's steady clock, and resumed within the same boot |
| A center's power cut before it decided, and a rollout among the witnesses after the run | The witnesses get their sightings' ages back |
| One restart, if the run ended within 20 s of the retirement | The margin is 5 s. The other 15 were for drift over two days of a cut. But that misplaces only a run which the retirement's maker never saw, and then lists a dark gateway as dark |
| A power cut within an hour, on a side that was not marked as cut off | Sightings have their own save, 3 s after a change. While changes go on, that grows to 15 minutes for each of a gateway's dozens of witnesses |

Still hidden is a run that no witness has saved when all lose power. That includes a gateway which was retired while it ran, and died with them. To save every sighting would be a write every 2 s on each gateway's flash.
