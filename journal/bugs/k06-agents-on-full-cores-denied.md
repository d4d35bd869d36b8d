# Agents on full cores were evicted and denied

Status: open. It shows in the simulator, where gateways wait for longer than the 1.5 s that the promises cover.

**Found by** runs of 0.3.0 on virtual machines, with 30 to 60 agents to a core.

**How it showed.** Running agents were evicted, and up to 44 requests denied them. Some had gone without a turn for over the 1.5 s that the promises cover.

**What was tried.** One storm on 300 real agents, half of them on a core with two busy loops of higher priority. It denied nobody and evicted none of the living.
But 2,763 of 10,859 requests gave up, and the fleet was not repaired 39 s after the storm. Virtual machines were not available.

Three more storms on real agents, with the allowance that [ends with the lag](k23-starved-machines-hold-up-answers.md), also denied and evicted nobody who lived. The busy loops ran for 35 s.

| Agents | Gave up | Exact after the storm | Violations of P1, and of P9 |
|---|---|---|---|
| 150 beside the loops, 150 on another core | 4,355 of 10,824 | Not within 39 s | 1,550, 1,844 |
| 60 and 60, likewise | 1,691 of 4,223 | Not within 39 s | 507, 669 |
| 480 on one core, with no loops | 1,373 of 17,175 | 26 s | 131, 17 |

The violations of P1 were not read. They may be answers that came late from agents that had no turn, which the lab does not know of here. No run went on for P2's 90 s.

**In the simulator.** These runs are `starved` with 100 gateways, and more of each starved core stolen than its 96%:

| Stolen | Seeds | Longest wait for a turn | Denials | Refusals that break P9 | Late answers |
|---|---|---|---|---|---|
| 97.5% | 1, 2 | 0.8 to 1.5 s | 0 | 0 | 0 |
| 98% | 1 to 4 | 1.7 to 2.1 s | 0 | 0 | 0 |
| 98.5% | 2; 1 | 2.4; 3.0 s | 0 | 0; 8 | 0; 55 |
| 99% | 1 | 6.0 s | 2 | 59 | 427 |
| 99.5%; 99.8% | 1 | Not read | 59; 266 | 2; 10 | 759; 838 |

So the promises held as far as they go for the starved themselves. Beyond that a starved gateway looks like a dead one: waiting for it breaks P9, and not waiting denies it. [Longer waits](../short-of-cpu.md#processes-that-stop-for-many-seconds) were tried and removed.

**Machines that lag all along.** One run at 99.5% was traced. Of 35 living gateways that were evicted, 23 had stated no lag to their judge, nearly all since their first stall outlasted a verdict. That is [a limit](n-stall-without-warning.md).
Two causes were mended. A single pause of many seconds was stated as half a second, and word of a stall that came after the closing tries was ignored.
Over five seeds, denials went from 5 to 3 at 99%, and from 339 to 260 at 99.5%. Those runs had verdicts of 3.2 s. Among steady gateways a first stall of 2.3 s is now enough.

**Stated stalls.** A gateway now [states the stall that it expects](../busy-or-starved.md), and any sign of starvation nearby gains every suspect a second or more. So only a stall of over 2.3 s with no warning anywhere is denied sooner than on 0.5.0.
Giving that second to every lone suspect was tried, and slowed storms. Over four seeds, and together with other changes to the core, denials went from 4 to 0 at 99%, and from 272 to 50 at 99.5%.

**Since the rules for [slow machines](../slow-machines.md).** A loop no longer starves its own gateways, which took evictions of the living in deep overload from 34 and 44 to 0, 1 and 1.
But beside runaway processes, three runs of five evicted the living, and one had four denials. The build before passed both of its runs.

**Priority.** The service and the agent now [take priority](../long-silences.md#priority-and-the-start) over ordinary programs. That cannot help against a virtual machine's host.

**Word that the whole machine lags.** A process of many gateways [now says so](r019-overrun-process-is-denied.md), and gets 20 s. [A patch](../patches/k06-overrun-by-a-neighbors-lag.patch) has an agent of one gateway say the same if its lag is 2 s and a neighbor lags too.
On seeds 1 to 6 at 99.5%, denials went from 50 to 63, evictions of the living from 389 to 381, and refusals from 81 to 79. It lost: no word helps against a first stall.

**Checked by a second reader, a model.** A first stall is [a limit](n-stall-without-warning.md), and the rest of this page is not. On the test's eight seeds, five had refusals that break P9, six had late answers, and two denied a gateway.
Both of those were on starved machines, where waits for a turn reached 5 s, so P8 does not cover them. But one was denied again 25 s into the shortage, when it had long been able to warn.

**Test.** `TestStarvedMachinesInAStormAreNeitherDeniedNorEvicted` passes. `TestMachinesWithAlmostNoProcessorAreNotDeniedAndHoldNobodyUp` is expected to fail.
On seeds 1 to 8, four had three to five refusals, with waits of 5 to 6 s for a turn. One of those also had two denials.
