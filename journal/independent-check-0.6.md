# An independent check of 0.6.0

The tester is a model that wrote none of the code. It listed the promises from the brief and the manual, and held real agents to them from outside.

## Method

Fleets of 16 to 60 agents ran in network namespaces, most with links of 5 to 40 ms and 0.5% loss. Faults were signals and packet filters, in new seeded storms.
Clients asked 50 to 150 times a second: lookups, ranges, pages, batches and DNS, beside ten watches and two outage lists. Every request, answer and event was recorded, and judged afterwards by an existing outside checker, with added rules for blocks.
For retirements, a model said what two control centers must list within 45 s of each step.

Three builds were tried: f658f4d8, 2bf72631 and **dba3f075**, the last to change the product. 0.5.0 ran the same scripts where something looked wrong.

**The machine was noisy.** The host took 10 to 37% of the three cores, agents reported lags of up to 0.6 s, and the client stalled for up to 4.4 s. So these are no benchmarks, and most comparisons are single runs.

| Storm | What happened | Runs | Of those, half 0.5.0 | On dba3f075 |
|---|---|---|---|---|
| Bridges | 10 to 20 gateways blocked, one way or both, but for one or two bridges. Deaths, fades and restarts meanwhile | 5 | 1 | 1 |
| Failing bridges | One to six gateways left with two or three neighbors, of which all but one then fail | 2 | 1 | 1 |
| Deaths | Up to 45% die, while survivors fade, freeze, restart, lose datagrams or are cut off | 3 | 1 | 1 |
| First joins | The fleet grows fourfold in three waves, as the editor fails. A newcomer or those beside it die at its acknowledgement | 4 | 1 | 1 |
| Overload | A storm, a heal and flapping on 64 kbit/s links, at or past capacity | 2 | 0 | 0 |
| Retirements | Crashes just after a confirmation, cuts, restores, empty disks, black starts, returns, and rollbacks of a center or the whole fleet | 4 | 1 | 1 |

The first five kinds recorded 151,320 requests and 906 watches. 28,447 of the requests were on dba3f075.

## Each promise

| Promise | Result |
|---|---|
| P1, no wrong gateway | One doubtful answer, below, and no other |
| P1, deadlines; a watch's heartbeat | **Not judged.** Up to 525 answers a run came over 0.5 s late, on either release. The client's own stalls could explain those that were compared with them |
| P2, P7 | Exact SKIP+ after every fault, within 15.3 s |
| P3 | At most 5 hops. The cap on neighbors was checked only as exactness |
| P4, P8 | No denial without one of [the excuses](../docs/checker.md#excuses). No complete range left out an acknowledged newcomer. Two calm ranges were refused for about 10 s, as overloaded |
| P5 | Agents reported a peak of 32 datagrams. The wire was not measured |
| P6 | Not tried at scale |
| P9 | **Broken**, as the known issues say: see below |
| Watches | No false `up`, and no synced list 30 s out of date |
| Outage lists | No complete list of those storms lacked a gateway that had been dead for 12 s, or misdated one |
| Retirements | None of 67 confirmed decisions was lost, 15 of them on dba3f075. The centers agreed within 17 s. **One wrong list**, below |
| Inventory | Right in eight steps, with a reload and a bad row, on 2bf72631 |
| The history, twins, moves, junk, merges of two fleets, limits on clients | Not tried |

## Findings

**A very short return can stay retired.** A long-retired gateway ran for 0.4 to 1.3 s, unwatched, just after another was retired. In 2 of 9 tries a complete outage list then left it out.
Without the other retirement that was 0 of 6, and on 0.5.0 it was 3 of 3. [Its page](bugs/n-unseen-return-stays-retired.md) has the steps.

**Deaths near a block are refused for 10 s,** also on the asker's own side and at the bridge. The same three blocks, with about 11,000 requests, gave these:

| | Refused on the same side or at the bridge | Refused across the block | Denied across it |
|---|---|---|---|
| 0.5.0 | 58 | 79 | 0 |
| f658f4d8 | 157 in all | | 0 |
| 2bf72631 | 45 | 95 | 11, and 2 `down` |
| dba3f075 | 19 | 52 | 8, and 2 `down` |

The denials came in the first 8 s of a one-way block, for gateways that were not the bridge's neighbors, which the checker excuses. On dba3f075 all were marked `partitioned`. The earlier run did not count marks.
With half the fleet on 0.5.0, other blocks had 64 refusals on the same side or at the bridge.

**Storms without a block had a few such refusals too:** 2, 1 and 5 in the three runs of deaths. First joins had none in three runs of the new build, 3 on 0.5.0, and 17 in the mixed fleet.

**Overload ends, where on 0.5.0 it lasted.** 30 agents on 64 kbit/s were asked 150 times a second. On 2bf72631 the refused share rose to 67% in the storm, and was under 10% about 10 s after the dead returned. It was under 2% at the end.
0.5.0 rose to 82%, and was still at 72% at the end. Refusals of 10 s were 367 against 821.

**Under that load a synced watch shows the dead as up for long:** at worst 12.3 and 11.9 s in two runs, against 13.0 and 10.5 s on 0.5.0, and 12.7 s or more in the long run. That is within the checker's 30 s.

## Two alarms from the test itself

- On f658f4d8 a range listed a gateway that the script took for frozen. The script had dated the freeze by its signal, on a stalling machine.
  It then waited until every thread had stopped. No later run showed it, nor did 448 answers inside such freezes in a test of their own. So the script is the likely cause, which is not proved.
- One retirement seemed lost. The agent had answered that it retired none, which the script misread.
