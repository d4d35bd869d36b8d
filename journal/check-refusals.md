# What the independent check refuses, by cause

Figures are single runs, and are model-labelled. Luck alone moves one by a third, and behind a block tenfold.

## The problem

`make verify` had 1,838 refusals on 0.6.1, and had never been run whole on 0.7. We ran seed 4688730 once at b169002c, on 16 cores that other work soon filled: the machine's load was 150 to 560.
So its timing is void. It had 83,629 violations, nine in ten after a merge that never settled, and the last phase was not played. It still showed these.

| Seen | Cause |
|---|---|
| 402 times, a gateway was found that could not receive | [Standing calls](holding-back.md). Fixed, see below |
| The blocked district's feeder was refused for all 90 s, 404 times with no sign of load | A full pair. See below |
| A gateway of that district was denied twice, 50 s into the block | Probably [a tie that lapsed](bugs/n-tie-lapses-at-a-far-keeper.md). Fixed |
| Outage lists had the id `fffffffffffffffd` | Probably a datagram that was overwritten while it was read, which was fixed meanwhile. Not confirmed |
| Judging took 24 minutes | Each refusal searched all requests, and built the whole overlay for each death. Both are now kept |

A second run, of the district and the mixed links at 600, was as crowded, and had no wrong answer.

## The check in the simulator

[A patch](patches/check-in-the-simulator.patch) plays seven of its phases at 1,000, with its ids, load, watches and excuses. It prints what each keeper of a silent id waits for, each second.
`TR=9` adds the traffic by kind. `P=district LOAD=10 T=45 END=45` counts the moments at which any gateway would deny a member.

    P=churn S=1 V=1 go test ./internal/lab/run/sim -run 'TestZZ$' -v

These are refusals that would be violations, on seeds 1 and 2. The check's excuse for deaths in a row is left out.

| Phase | Before | After this page | With no holds or ties | What most wait for |
|---|---|---|---|---|
| Churn | 305; 125 | 88; 45 | 61; 13 | Holds of 8.3 s, and the views of starved neighbors |
| Cut links | 29; 17 | 30; 17 | | Holds that are extended to 11.3 s |
| Poor links | 13 | Not run | | One gateway that had moved |
| Trouble | 258 on seed 1 | 90 and 105 on seeds 2 and 6 | 12; 27 | False ties before, and now holds |
| District | 4; 72 | 0 to 124 | | The pair's budget |
| Mixed links | 84 | 90; 118 | 62; 120 | Verdicts of 7 s, and narrow members that jam |

Trouble's "after" includes other changes to the holds and ties.

On the fresh seed 21, the last build had these violations: churn 83, cuts 19, district 4, mixed 120, poor 0.

## Churn

These four went in together, and were not measured apart. With holds off, the first alone took seed 1 from 138 to 91.

- **Who may share a starved machine.** For 4 s after two neighbors began to starve, every suspect got up to 8 s more, or 20. The check's storm comes in just that time, and nearly each of its dead has such a witness. That now needs the IP address of one that starves, or a third of the neighbors starving, as among containers. Any other gets it only if it is missed within 1.5 s of their word.
  [An earlier try](full-size.md#tried-putting-off-only-the-verdicts-on-starved-machines) lost, with two hosts that stall together. It gave others nothing at the onset itself, which they keep here, and took loopback addresses for separate machines. That run was not repeated. P8 covers 1.5 s, and P9 forbids waiting for one with no cause, but a virtual machine that first stalls seconds after its neighbors can now be denied.
- **Lag lengthens no hold.** A starved neighbor counted as a link of 0.95 s, so holds grew by up to three quarters. A relay that lag had brought in extended them to 19 s.
- **A starved gateway answers all who waited in one bundle.** Repair takes three quarters of its rare turn.
- **A gateway that has moved speaks once most neighbors hold it.** One stale word had a single neighbor keep the old address for 16 s. The join still waits for all.

## A deaf gateway was found

A repeated word was dated by the time for which its call had stood, so a gateway that had gone deaf was found for up to 4 s. It ran there, but nobody could reach it. A repeat is now no newer than the last datagram that came.
Its cost was not measured apart. `storm-random` gave up 4,469 with it, against 4,852 before, and `mixed-storm` 192 against 91, both with other changes.

## Machines without ARP

The check's cable has no ARP, as a cellular modem has none, yet its agents waited for it: a second in each verdict, and 15 s for a lossy gateway. An agent now reads its interfaces' flags.
**So the check no longer plays machines that lack the kernel settings.** Only the simulator's searches do.

## The district

With the real run's ids and pair, the simulator has 0 to 100 violations, and 101 to 176 once each link has 25 to 75 ms more. So the pair is at its limit, and a little lag tips it.
Of its 320 datagrams a second, about 200 relay repair and 100 to 150 served inquests into the living.

| Violations on seed 1 | Field links | With the delay | On seed 2, with the delay |
|---|---|---|---|
| Before | 106 | 124 | 124 |
| A way opens no inquest into one whose word it has carried | 43 | 156 | |
| And keepers remember that for 10 s. **Not kept** | 11 to 46 | 101 to 139 | 110 |
| With those, four times the ration's gap. **Not kept** | 11 | 113 | 103 |
| With those, repair spares any full relay while a tie stands | 2 | 124 | 76 |

Most repair had escaped its ration, since it goes through a relay that only uses the way. None of this mends the delayed case.

Four of six such fleets also denied in the block's first 4 s. [A hold on the first accusations of the far end](patches/check-far-end-hold.patch) left one. The brief hold on first word from across left none, so ours was dropped.

## Smaller ones

| Change | Before | After |
|---|---|---|
| A center looks up an absent id that it is asked to ferry. Behind a firewall, no keeper's denial reached the origin | 4 of 200 attempts refused | 0 |
| Up to a sixth of distant neighbors do not lengthen a hold, whose deadline allows for them already. Trouble, seeds 2 and 6 | 92; 138 | 90; 105 |
| A fleet of up to 32 takes at most one more than its count for its size, not its roster's length | With 6 spare ids and 4 of 12 off, all 8 are marked | None |

At 1,000 on seed 720901, `firewall` then gave up 7 requests, against 21, and still broke P9 once, with a range. `backhaul` gave up 97 there, against 216. Both include other changes to the holds.
On the fresh seeds 831101 to 831103, `backhaul` gave up 146, 208 and 162 of about 70,000. The second broke P9 56 times, as it does without the changes of this section. [That is traced below](#a-blinking-backhaul-passes-for-a-jam).

## What gained nothing

- Ending `MayBeBridge` altogether left mixed links at 88 and 115, against 90 and 118. So a narrow origin's endless last calls are not what is refused there.
- With no last calls at all, it was 56 and 140. With no vetoes by name and no holds, 54 and 76.
- No news from a gateway that had missed all its neighbors, and fresh direct tries after a first late word, moved no phase by more than luck.

## The whole check, with nothing beside it

`make verify SEED=4688730` ran once, on c044d2c8. **It failed,** and the machine's host took over a fifth of the cores for 107 s of the first part's 108, and for 266 s of the second's 326.

| Part | Result |
|---|---|
| 1,000 agents with a key | The cold start did not finish, so no later phase was played. The check's own cable lost a million datagrams. There were 8,120 violations, and 6,800 of 6,843 patient requests gave up |
| 1,000 with certificates | 17,199 violations: 2,757 in the cold start, 515 in `partition`, none in `site` or `theft`, and 13,927 in `merge`. They are late answers, refusals, stale watches, 57 of the kind "cut off", and tables that changed with no fault |
| 200 leaves | We stopped it after its first phase, to compare cold starts |

To tell the host from the code, we then played only the cold start, once for each cell.

| Build | Seconds until exact, with the seconds in which the host took over a fifth |
|---|---|
| 0.6.1 | 20.1 (23) |
| b169002c | 20.4 (27); 18.0 (21) |
| c044d2c8 | 33.9 (35); 13.6 (6); 23.1 (29) |

Every build had violations, and none collapsed again. The times follow the host, but these runs do not rule out that c044d2c8 is slower on starved cores. A returner's wider window of challenges was our first suspect.

## A second whole run

The same seed ran once more at e2010fdb, from 10:47. **It failed too.** Other work was let onto the machine at 10:58, and some builds and simulations, ours among them, had begun by 10:50.

| Part | Result | The machine |
|---|---|---|
| 1,000 with a key | 57,649 violations: 540 in the cold start, 304 in churn, 371 in arrivals and 56,434 in cut links. That phase was never repaired, so no later one was played | The host took over a fifth for 278 s of 288, and 44 to 49% when we looked |
| 1,000 with certificates | 22,762: 9,087 in a cold start of 72 s, 15 in `partition`, none in `site` or `theft`, and 13,660 in `merge` | It took that for 57 s of 378. Other work filled the cores during `merge` |
| 200 leaves | Stopped after the cold start | |

No answer was wrong: no denial, wrong address or broken budget. The violations are refusals, late answers, marks and watches that were stale, silent or behind.
In `merge`, neighbors were exact after 17 s. A few gateways were then never `stable`, and one survey took 10 s.

In cut links the check's own network fell behind for good: half of the run's 18 million datagrams were late, and gateways lost all their neighbors. The cores were full for only 8 s.
The simulator has that phase peak at 130 datagrams a second from each gateway, and arrivals at 170, against 27 in a calm. Each delivery wakes a process, often on a sleeping core.
The host's share seems to be that waking. In one sample it took none of five busy cores, and 5 to 14% of those that idled.

### Beside 0.6.1

These are real agents, one run to a cell, on cores that idle jobs of others shared. A cap on the check's router imitates one that has fallen behind.

| Seconds until exact | 0.6.1 | This release |
|---|---|---|
| Cold start of 250 with certificates on 8 cores, alternately, on four seeds | 23.2; 23.9; 20.8; 26.0 | 15.0; 24.6; 31.0; 24.4 |
| `merge` in those runs | 14.2; 16.5; 15.8; 18.4 | **19.1; 18.4; 23.0; 22.7** |
| Cold start of 80 with certificates, both at once on 8 cores | 12.2; 15.1; 17.6; 15.3 | 14.1; 16.0; 13.8; 15.4 |
| `merge` in those runs | 5.7; 10.4; 16.0; 10.6 | 6.1; 19.2; 5.3; 11.2 |
| Cold start of 150 on 4 cores, capped at 80 datagrams a second each | 27.1; 29.5 | 27.2; 28.7 |
| The same, if the router drops what is 500 ms late | 48.5; 16.8; 34.6 | Over 90; 26.6; 15.9 |

The cold start shows no regression, so we reverted nothing. These fleets are too small to rule one out at 1,000.
**`merge` at 250 took 2 to 7 s longer on all four seeds,** though not at 80. In the two pairs that we compared, both builds had exact neighbors after 6 to 7 s. The rest is the wait until no gateway lacks `stable` in two surveys, on full cores. Why that is longer is not traced.
Both builds had answers past their deadline in each of those runs: 33 to 617 on 0.6.1, and 41 to 471 now. Our cold start of 31 s also had 26 stale watches and a refusal.

**We guessed that a bounded queue would let the check recover.** It made the first seed far worse for both builds, since loss brings more tries where delay brings fewer. It was on main for six minutes, and is [a patch](patches/check-drops-when-late.patch).
That also shows a weakness of the product: a whole fleet that starts behind one full, dropping link can keep it full.

## Leads reach the keepers

In five of eight simulated districts, ranges were refused for 10 s. In the one that we traced, hardly any crossed in the block's first 12 s, for two reasons.

- Only neighbors of the pair's far end knew a lead, so 2% of the keepers' replies named one. A feeder without that end could get none.
- The near end forgot the far one as soon as any tie stood, which was 9 s before a way was named.

A lead now spreads among those who have just lost a neighbor, once its detour seems to hide two others. The near end goes by its complaints or its own detour until a way is named. The two were not measured apart.

| The first 14 s of a block, on seeds 2 to 9. Only the first was traced | Before | After |
|---|---|---|
| Violations | 26, 2, 45, 0, 31, 0, 13, 14 | 0, 1, 0, 0, 0, 0, 0, 18 |
| Late requests, most of them the district's own, which are excused | 120, 44, 79, 48, 111, 58, 64, 50 | 48, 36, 75, 21, 111, 53, 22, 112 |

Marked answers rose from 163 to 303, presumably as more of the district's own were answered. One run of each build had a denial, which led to [the lapsing tie](bugs/n-tie-lapses-at-a-far-keeper.md).

## Stale word of the dead

With no holds at all, mixed links still had 55 and 146 violations on seeds 2 and 3. Most of the dead then take 7 to 9 s, and a few take 15 s, for three reasons.

| Cause | Change | Violations, with holds |
|---|---|---|
| A narrow helper's word of a gateway came 4 s after its death, and passed for proof of a block | Word that says it has waited since before the first miss only restarts the trial | 166 to 144 on seed 3, and 46 to 53 on seed 4. The traced case is gone, but the gain is within luck |
| One testimony from a jam is lodged for 10 s, and names those who die meanwhile | [End it once all who were missed have answered](patches/check-outlived-testimony.patch). **Not kept** | Vetoes of the dead fell from 185 to 86, but seed 2 went from 87 to 100 |
| A gateway that had said that it is jammed gets few tries, and needs many | None | |

With the leads, the tie's fix and the first of these, no search of seed 1 denied in more runs than 0.6.1. Nine storms gave the same figures as before. `sites` gave up 19 against 31, and `storm-random` 4,684 against 4,943.

## The simulated check on fresh seeds

These are violations on seeds 41 and 42, all refusals. Nobody was denied.

| Phase | With this page's changes | Without leads or the tie's fix | With the brief holds too |
|---|---|---|---|
| Trouble | 169; 312 | 180; 308 | 123; 246 |
| Mixed links | 239; 116 | 239; 104 | 230; 69 |
| Churn | 45; 59 | Not run | 47; 51 |
| Cut links | 20; 15 | Not run | 21; 15 |

Leads and the tie's fix add 4 to 8% to the datagrams of trouble. There, nearly all wait for holds that were extended to about 20 s, though no district is blocked.
On seed 41 of mixed links, most wait for vetoes on the dead. The patch that ends a testimony gave 241 and 90 on those two seeds.

We logged what passed for news in trouble. On both seeds it began with a gateway that flaps, which is heard through relays 2 to 4 s after it has dropped again, probably distant ones. Its detour then counts as half way to a proof, or as one of two that are heard.

| Tried, and **not kept** | Violations, against 123; 246 |
|---|---|
| Half way needs word in the last 1.5 s. We had taken the detour for stale, but its word is only late | The same, to the datagram |
| Half way needs a hidden gateway that has missed a whole round | 117; 276 |

## A blinking backhaul passes for a jam

All 56 violations of `backhaul` on seed 831102 are ranges of one feeder, and all wait for one member. Before the drop, that gateway had told its neighbors that it was jammed.
We take it that the blinks cost it tries whose echoes came 300 ms late, which is what a full shared channel looks like. Its neighbors so doubted it only 13 s after the drop, and had no verdict when the backhaul returned 8 s later.

It is [fixed now](bugs/s-blinking-backhaul-passes-for-a-jam.md). Prompt echoes from its own district would tell this from a channel, but not from a site behind one narrow uplink, which needs the ceiling.

## What is left

- **The check cannot pass as it stands.** A range has three whole attempts, so a verdict of 7 to 8.3 s leaves no room for a second death or one failed attempt. Holds give that wait to deaths with no slow neighbor, which no excuse covers.
- The largest group is the false extension of holds in trouble. Late word of a flapping gateway looks like a slow pair there. Word could be dated by its relay's round trip.
- It has never been played to its end on this release. That needs a machine whose host wakes its cores promptly, or a fleet of about 250.
- Vetoes, and word that a suspect answers, are about a third of the peak in arrivals. They probably follow the ends of fades, when a direct echo would do.
- A range needs the slowest keeper of each of its dead. Some keeper can mostly deny 2 to 4 s before the one that is asked. [Keepers now share their queries](first-keeper.md).
- A pair needs less load, not another order. Lookups of one district could cross together, as its feeder does.
- The searches for denials use small fleets, and missed the lapsing tie. One should ask every gateway of 1,000 whom it would deny, as the simulated check now does.
