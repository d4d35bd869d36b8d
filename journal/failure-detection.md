# Failure detection

## Problem

A verdict lifts the veto on a denial, so a verdict must be right, and every tenth of a second in it is added to the headline.
The first detector (68a61b5) was neither right nor quick. It timed a peer by the observer's mean round trip, so a survivor at 1.7 s was denied for good.
It took one observer's silence for death, so a gateway blocked from its neighbors was denied too. And it doubled its wait, or raised it to 15 s, on five kinds of excuse.

## The rules

| State | Entered when | Effect |
|---|---|---|
| Alive | It echoes any try, however late | |
| Suspect | Three tries go unanswered: two after a missed query or in a storm, and more under loss at either end | Queries avoid it, and the first to notice probes all its other neighbors. With two suspects they are asked to do the same, and with three that alarm travels two hops |
| Presumed | It stays silent while others answer: for 0.5 s in a storm, and about 1.3 s alone | Its place is filled, so that the verdict is the last step of a repair |
| Dead | The verdict, below | It is removed, and this gateway may say that it is gone |
| Abandoned | 6 s pass in which nobody answers, or 15 s without a verdict, or it is still heard then and never echoes | It is removed, but the fault may be here, so nothing is said of it |

**The verdict** needs all of these. On field links it comes 3.0 to 3.1 s after a missed query, and 3.15 to 3.25 s after the first try of a routine probe.

- 2.55 s of silence, which outlasts a fade and [a second of ARP](bugs/n-carrier-loss-outlasts-a-verdict.md), or [up to 15 s](bugs/n-loss-hits-arp-too.md) if it has stated loss. Any datagram from the suspect starts that anew, for up to 15 s, or a minute if it says that its link is full. One that says that it has received nothing for longer than a fade gets no such time.
- Three more tries, 100 ms apart, the last a whole fade after the first call to others. Each is given the suspect's own round trip. They count only while other neighbors are echoing and this gateway's link drops nothing.
- Nine tries in all, or as many as its measured loss calls for, or 13 since the suspect was last heard.
- Other gateways have had time to try it: its other neighbors, and three of this gateway's own, or twelve once the fade is over. That is a fade and two round trips. Nobody reports a failure.
  A living suspect that any of them reaches answers to all its neighbors, through that one. A neighbor that it echoes also tells each accuser so.
- A second trial, with new calls, if the suspect was reached through a relay or this gateway has moved meanwhile. Word of it that may date from before its first miss only begins the trial again.

A gateway whose link or budget is slow says how long its echoes may take, and is given that long. It also states the most that any of its neighbors has said,
up to 3 s. Its verdict waits two and a half times that after the first call, since that neighbor may be the only one to reach it.
With twelve neighbors or fewer in a small fleet, any one may be [the only way](few-ways.md), so verdicts and tenure wait for the slowest, and others look for a silent candidate too.
A suspect that is heard only through a relay gets over 5 s from all its neighbors, since the relay may be swamped.
A suspect that is [fragile](link-rate.md#a-shared-channel), or whose observer is, gets 15 tries 300 ms apart, or 31 while a jam is known to be on. So does any suspect beside two jammed links.
A gateway that [lags](short-of-cpu.md) is given longer. The first witness of a lone crash tells all the others of its suspicion, and later of its verdict. With several suspects it shares a round's budget among them,
and anyone else tells up to four. A verdict also goes to each neighbor whose view still lists the dead. A witness that has missed three tries, and heard nothing for a fade, takes a verdict over. A presumption is told at once to the neighbors whose views list the suspect, since it lifts a veto.
[Quicker verdicts](quicker-verdicts.md) has what was tried on mixed links, and for bytes.

## When the clock starts

The aim was a verdict near the 1.5 s of a fade, by counting from the first miss of anyone. That is not safe. A try that meets a block says nothing about the suspect, whose fade may begin only as others are asked.
Views drop a suspect when it is presumed dead, so their veto is gone by then too.

| The fade counts from | First verdict after a lone crash | Storm p99 in `storm` | Runs with a false denial, of 4,000 |
|---|---|---|---|
| The first try, closing tries 150 ms apart (8ef3dc8) | 2.4 s | 2.44 s | 2 |
| The first try, 100 ms apart (not committed) | 2.3 s | 2.29 s | 5 |
| The first call to others (ae7ae57) | 2.6 s | 2.54 s | 1 |

Those are on the answering layers of 8ef3dc8, at 500 gateways, seed 1, and `chaos --vary links,pairs`. Times count from the death. The counts are too small to rank by, but the traces are not:
two of the five were a block and then a fade, and the two saved cases of that kind pass only on the last rule. So the floor is the call, a fade and two round trips.
What could be won was the call itself, since a missed query now counts as a try, and the spread: after a lone crash the last witness followed the first by 0.5 s, and now does by 0.1 s.

Slow witnesses used to wait 20 s and give up, because verdicts went only to the twelve outermost, and lapsed after 0.6 s. They now go to any witness, and hold until the suspect is heard.
A fragile suspect's eight opening tries held the call back for 3 s. They are now needed only while a jam is on.
In `narrow-scan` at 500 the first verdict still comes 5.4 to 6.5 s after the death at the median, and the last 8 s, where that took 19 s. Stated loss and fragility make most of it: the call alone can take 4 s.
Quicker opening tries on such links took the p90 from 7.9 to 7.1 s over three seeds, left the median, and were not kept, since they would raise more false doubts in weather.

## What the veto made needless

Little, since a gateway that denies need not be a neighbor of the one that still hears the suspect. The chaos search could not tell: 1,200 runs with blocked pairs had no denial whichever part was off.
So one gateway of 70 was blocked from all but one neighbor, or from all but a third of the fleet with no neighbor among them, and asked for by its neighbors. These are runs with a denial, of 40:

| Switched off (c25e540) | One neighbor, and a 1.45 s fade | And 30% loss | That neighbor at a 2 s round trip | A third, and a fade |
|---|---|---|---|---|
| Nothing | 0 | 0 | 1 | 23 |
| Vouching to accusers | 3 | 1 | 10 | 23 |
| The suspect's answer to all its neighbors | 2 | 1 | 0 | 23 |
| The wait for its slowest neighbor | 0 | 0 | 26 | 23 |
| Its second way of answering a seeker | 0 | 0 | 0 | 21 |

The last went. The last column was a hole: the one call after the fade went to three helpers, most of them blocked witnesses. With twelve, witnesses last, and 100 ms more for a lone suspect (6aea8d0), 80 runs gave 0, 0, 1 and 4.
So two cases still break the promise. In those of the last column that were looked at, the block was on what the suspect sends. The slow neighbor's was not traced.

## Alarms that feed themselves

At the onset of weather, dry gateways doubt wet neighbors after three tries, each doubt raises an alarm, and its probes are lost in turn. A mean over all neighbors hides the wet ones, so each end now states heavy loss.
And each alarm that finds nobody dead doubles the wait for the next, up to 30 s. In `weather-scan` at 500 with no clients, a gateway's datagrams a second in the first three spells of 10 s went from 45, 16 and 2.8 to 39, 2.5 and 1.5.
Backing off after any alarm, true or not (ae7ae57), saved 8% of `storm-front`'s datagrams, but the old link estimator lived on those probes: ranges on poor radios were refused three times as often.

## One timeout

A verdict needs silence for a fade, and then three tries sent while the observer's own link is being proved. All that used to be an excuse now moves one of three things:
when the silence began, how long an echo is given, or how many tries are needed. The three closing tries are what spares a radio in a fade,
so a storm saves its budget on the tries in between.

| Simulator, seed 1 | Verdict after the first try: median, p99 | Exact | Living evicted |
|---|---|---|---|
| `storm` at 60,000, before verdicts were passed on | 2.07, 2.33 s | 6.3 s | 0 |
| `storm` at 8,000 | 1.85, 2.27 s | 5.4 s | 0 |
| `storm-front` at 1,000 | 2.00, 2.08 s | 2.9 s | 0 |
| `slow-radio` at 1,000 | 2.3, 3.3 s | 8.7 s | 0 |
| `storm-weather` at 1,000 | 4.7, 8.3 s | | 0 |

Each row is from a different commit before 8ef3dc8, and the times come from a print statement that was not kept.

Weather is slow because its steps each take a round trip of 0.7 s: a missed try, a few more, and a call to helpers that goes two hops out and two back.
Overlapping them took the median from 5.3 s. The first verdict comes 3.4 s after the death, from a witness outside the weather.
Telling it to twelve, taking it over after three tries, and fewer false beliefs in a slow link took all witnesses' median from 4.7 to 4.1 s and their p90 from 7.9 to 5.9 s (500 gateways, seed 1). A survivor on a satellite link under a crowd gives no verdict at all, since its own link drops a third of the echoes.

## Who reports what

SWIM has helpers report each success, and other designs have them vote. Both pay for every dead gateway, and a storm has thousands.
Here nobody reports anything but the suspect, which answers to all its neighbors in one datagram to whoever reached it.
One try that gets through, out of all that its 45 witnesses cause, so saves it everywhere.

Passing verdicts on took the p99 for dead ids from 3.21 s to 2.89 s in `storm` at 8,000. Telling the suspect's farthest neighbors, in place of random ones, gained nothing alone (3.24 s against 3.21 s).
We kept it because the others die with their district.

## What went wrong

- Any fourth try counted as an accusation (275e2a3). With 10% loss and a round trip of 0.7 s one lost probe leads to a fourth try, each accusation to another probe,
  and the fleet sent six times the probes for as long as the loss lasted. Only a gateway that has doubts now says so (d2022be).
- Presuming a lone suspect dead after 1 s changed neighbors in fault-free fleets on radios: 123 presumptions in one run of `radio-feeders`. By the odds of its tries, there were 2.
- A suspect that had been heard kept its count of tries, so six more losses at 30% evicted it. It now gets 13 anew.
- Smoothing every rise of a round trip below 1 s kept stale ones for minutes, and `lossy` evicted a gateway.
- A gateway on 8 datagrams a second did nothing but echo, because each missed receipt had it probed again. It now states how long its echoes take, and is left alone for twice that.
- A stranger's nonce was thrown away with the stranger. It is now a digest of the address and the time, so any echo within 8 s counts and nothing is kept.

## Earlier choices that stand

Only an echo counts as proof of life. Counting any datagram would keep a gateway that can send but not receive, for ever.

A suspect after two missed tries would start the alarm 140 ms sooner, but by arithmetic at 5% loss each alarm would set off 3.6 others.
Alarms of three hops gained nothing over two (4.7 s against 4.5 s at 8,000), and would wake most of the fleet for one dead feeder.
Filling a suspect's place early took a district storm at 1,000 from 5.7 s to 4.6 s until all was drained.

## A slow neighbor

If only one gateway still reaches a suspect, and that one is slow, its word takes two of its round trips. Waiting 3 s for each always would put every answer about the dead at 7 s,
so the suspect says beforehand whether it has such a neighbor. The price is that a slow gateway now delays the verdicts on its own neighbors.
Taking the slowest round trip that it had measured counted jitter twice. It takes what the neighbors state, which is their quickest.

## The lost set

Dropping the oldest lets a rollout flush out the far side of a partition. Keeping the oldest fills the set with the long dead. So the entry that goes is the one
whose neighbors in time are closest, for its age. Seeds are knocked on less often as the fleet grows: once a minute from 60,000 gateways would fill the seed's link.
