# Deaths beside distant gateways and lasting blocks

**Nearly all of this was taken out again, and is [a patch](patches/pledges.patch).** Only the restated round trip and the quicker denial after a last gasp stand. The patch lacks the late flag `Far`.
[Fresh searches](large-searches.md) of `walls` denied the living in 6 of 2,500 runs with these rules, against 1 of 4,600 before. Without them, 101001243 denies in 0 of 12 replays (5 with them) and 101000843 in 0 of 12 (2), and 100024, 102000049, 102000295 and 102000301 each passed one run.
A right answer outranks a quick one. The rules for moved and deaf gateways went too, though no denial was traced to them: one weakened the guard against twins, and the others had no tests. The rest of this page describes the patch.

## The problem

`make verify` at 1,000 (seed 8428212) had 87 refusals of over 10 s in its phases of local trouble. The simulator plays the phase of trouble too (`trouble_test.go`).
We ran that at 1,000, and noted each second what kept each neighbor of the dead from denying it, and which kind of veto had been renewed.

| What held the answer | Until, after the death |
|---|---|
| The trial waited for a call through a witness with a round trip of 3 s | 8.3 s |
| A bridge's veto names all its neighbors. Beside a lasting block that includes the dead, and each death began a new one, since an old relay passed for its cause | 6 to 13 s |
| A distant gateway that is asked about three neighbors has all of them vetoed. So does an accuser that comes late | 11.5 s |
| A narrow link passed on vetoes, which left its queue up to 20 s later as fresh word | 30 s |
| A gateway that had moved said nothing until its distant or starved neighbors consented | 11 to 15 s |

A client's attempts begin 3.2 s apart, and only three fit in 10 s. A death that is denied after more than about 5.9 s can spoil two, and any other trouble in its feeder the third. So 8.3 s is too long, although it is under 10.

## The rules

- **A pledge.** A call crosses the distant link four times, and the suspect's own mayday twice. So a sound gateway with a neighbor of over 1.6 s probes the two beside it every second, and pledges them a mayday through that neighbor as soon as it misses them.
  Their trial is *brief*: it waits for that mayday. Any veto stays it, and others adopt its verdict. Its judge denies only once another has agreed, since it may have been in a fade itself.
  There is no pledge in a small fleet, beside 0.5.0, or if the distant gateway also has a narrow link or a small budget. Where both adjacent gateways die too, the whole trial is left.
- **An awaited veto is no word of life.** It does not outlast the holder's own trial, and a verdict that has waited for the distant witness ends it.
- **A bridge's veto says how long its block has stood,** and covers nobody who has echoed directly since. A relay explains no loss that came over 3 s after it. Small fleets are left as they were.
- **A narrow link passes on no veto that would have to queue.**
- **A gateway that has moved speaks once eight acknowledged neighbors hold it, and four for each that does not.** It is acknowledged no sooner than before.

## Each step

These are the requests that took over 10 s, of about 1,600 for each seed. Each row adds to the one above. No run denied a living gateway.

| | Seeds 1 to 5 | Median wait for the dead, s |
|---|---|---|
| Before | 90, 143, 150, 84, 100 | 8.2 to 10.0 |
| The pledge, and awaited vetoes apart | 15, 37, 42, 71, 82 | 5.5 to 8.2 |
| A verdict ends an awaited veto | 29, 8, 87, 56, 13 | 5.5 to 6.3 |
| The age of a block | 32, 76, 50, 90, 26 | 5.4 to 5.7 |
| An old relay explains no new loss | 1, 3, 17, 73, 4 | 5.3 to 5.5 |
| No veto queues (seeds 3, 4, 6, 7 and 8) | 0, 5, 0, 0, 0 | 5.2 to 5.6 |

The age of a block showed no gain when it was added, since the old relays hid it. Without it, the last row is 1, 8, 14, 1 and 0.

A crashed gateway that is back at a new address beside a distant one is found after 5.8 s, against 14.5.
A keeper no longer waits for a last call to one that has just said goodbye. That takes a denial after a last gasp from 0.6 to 0.42 s (`BenchmarkDenial`). The origin's last call is what is left.

## Denials

| Found by | Cause | Change | Denied |
|---|---|---|---|
| `wait-covers-one-call-through-a-very-slow-way` | The mayday spread as any veto does, and narrow links kept it from the judges | The distant gateway and the next hop hand it to them | 6 of 60, then 0 of 150 |
| `distant-way-to-a-full-link` | Holders ignored awaited vetoes, whose last half second had covered a narrow way | They keep one until their own trial would end | 1 of 100, then 0 of 100 |
| `TestAGatewayThatOnlyADistantOneReachesIsNotDenied` | An older fault: a link that lengthened to 3 s was stated as 1.5 s, and not again for a sweep | A round trip that has grown is stated again | 1 of 240, then 0 of 240 |
| `chaos --vary walls --seed 100024` | A small budget's slack passed for distance, and the maydays swamped that bridge | A gateway says whether its slack is distance alone | 2 of 25, with 10 broken repairs, then none |

The price is in what needs several faults at once. A second block through the bridge of an old one gets no head start from that one's vetoes.
A twin may speak while the few who still reach the original object. And the neighbors of a distant gateway send twice the idle probes.

## What failed, and wrong guesses

- **Dating a lasting bridge's vetoes by its own last word** did nothing for weak and distant bridges, which held most.
- **Calling it a wall only while the complaints go on** took `fades` at 1,000 from 75, 11, 0, 78 and 23 given up to 22, 0, 0, 94 and 23. That is within luck, so the guard stays.
- **Two corrections for deaf gateways** showed no gain in the phase of cut links, since other vetoes took their place. They stay: eight answered tries end a sign of loss, and one that says that it is deaf proves no block at a distant neighbor.

## What is left

- **The check still fails.** A copy of it that stops after the phase of trouble had 9 and 6 refusals on two fresh seeds at 150 real agents, all in that phase. The nine were of one feeder with five troubled gateways and six deaths. The six are not traced.
- **A deaf gateway** is often denied only after 9 to 12 s. Three simulated runs of the phase of cut links had 0, 1 and 2 late ranges. Until a distant witness has tried it, it looks like one that is blocked from all the others.
  And a neighbor that could not send for some seconds takes itself for a full bridge, and testifies to the deaf one's chatter.
- **Three troubles in one feeder** can each spoil one attempt.
- **`fades`** gives up where the end of a wide fade passes for a wall, whose holes hold the dead for 4 s more.
- **`sites`** mostly gives up on hand-overs that are lost, and on deaths that follow one another.
- **`storm-weather`** spends 7 s of a range's 10 in the trials of deaths that follow one another, as [before](weather.md#how-far-the-floor-is).
