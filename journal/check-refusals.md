# What the independent check refuses, by cause

Figures are single runs, and are model-labelled. Luck alone moves one by a third, and behind a block tenfold.

## The problem

`make verify` had 1,838 refusals on 0.6.1, and had never been run whole on 0.7. We ran seed 4688730 once at b169002c, on 16 cores that other work soon filled: the machine's load was 150 to 560.
So its timing is void. It had 83,629 violations, nine in ten after a merge that never settled, and the last phase was not played. It still showed these.

| Seen | Cause |
|---|---|
| 402 times, a gateway was found that could not receive | [Standing calls](holding-back.md). Fixed, see below |
| The blocked district's feeder was refused for all 90 s, 404 times with no sign of load | A full pair. See below |
| A gateway of that district was denied twice, 50 s into the block | **Not traced,** and not seen in the simulator |
| Outage lists had the id `fffffffffffffffd` | Probably a datagram that was overwritten while it was read, which was fixed meanwhile. Not confirmed |
| Judging took 24 minutes | Each refusal searched all requests, and built the whole overlay for each death. Both are now kept |

A second run, of the district and the mixed links at 600, was as crowded, and had no wrong answer.

## The check in the simulator

[A patch](patches/check-in-the-simulator.patch) plays six of its phases at 1,000, with its ids, load, watches and excuses. It prints what each keeper of a silent id waits for, each second.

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
On the fresh seeds 831101 to 831103, `backhaul` gave up 146, 208 and 162 of about 70,000. The second broke P9 56 times, as it does without the changes of this section. That is not traced.

## What gained nothing

- Ending `MayBeBridge` altogether left mixed links at 88 and 115, against 90 and 118. So a narrow origin's endless last calls are not what is refused there.
- With no last calls at all, it was 56 and 140. With no vetoes by name and no holds, 54 and 76.
- No news from a gateway that had missed all its neighbors, and fresh direct tries after a first late word, moved no phase by more than luck.

## What is left

- **The check cannot pass as it stands.** A range has three whole attempts, so a verdict of 7 to 8.3 s leaves no room for a second death or one failed attempt. Holds give that wait to deaths with no slow neighbor, which no excuse covers.
- A hold outlasts its cause. One gateway that returns from a pause of 5 s held half of the fleet for 8.3 s, though it answered directly a moment later. Not tried: taking a hold back.
- A range needs the slowest keeper of each of its dead. Some keeper can mostly deny 2 to 4 s before the one that is asked.
- A pair needs less load, not another order. Lookups of one district could cross together, as its feeder does.
- The two denials in the district need a quiet run.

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

Every build had violations, and none collapsed again. The times follow the host, but these runs do not rule out that c044d2c8 is slower on starved cores. A returner's wider window of challenges would be the first suspect.
