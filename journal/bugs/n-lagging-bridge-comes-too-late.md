# A gateway whose only way is a neighbor short of CPU is denied

Status: fixed.

**Found by** a test written to check that [the rules for slow machines](../slow-machines.md) deny nobody.

**How it shows.** In a simulated fleet of 100, a block leaves one gateway a single neighbor. That bridge gets one turn every 1.45 s, which P8 covers. Others look the gateway up ten times a second.

| Denied, of 25 runs | The bridge lags | The blocked gateway lags |
|---|---|---|
| Before | 25 | 4 |
| With the other rules for slow machines | 24 | 3 |
| And a bridge that lags testifies unasked | 9 | 3 |
| In its place, a neighbor that lags by 750 ms counts as a slow witness (chosen) | 7 | 1 |

Unasked testimony names the dead too. A slow machine then held 68 of them after 20 s, against 2.
The last row was measured with any grave shortage counting, which put off verdicts beside gateways that only stutter.

**Cause.** Word through the bridge takes two of its turns, and a verdict allowed for none of them.

**What is left.** We traced four of the seven. In two, the first accuser had no word of a slow witness, probably since the idle bridge had measured too little lag to tell of it.
In two, the trial took its 4.3 s and no word came. The bridge sends 24 datagrams of repair in a turn, however long ago its last was, and about 30 gateways wait for it.
Nobody lodges a veto where lag explains the silence, since vetoes would make more lag.

**Since then.** A starved bridge lodges a veto at once for a neighbor that it hears while three prompt gateways accuse it, and the blocked gateway keeps asking for one. Of 44 runs, 11 deny in place of 16, with 647 denials in place of 1,490.

**The rest, traced.** It was far more common than the table above says where the blocked gateway is the one that lags.

| Cause | Fix (`veto/ward.go`, `veto/mayday.go`) |
|---|---|
| An idle bridge sees little of its own lag, so no verdict waits for it | At the first accusation it lodges a veto until its next turn |
| A turn that begins with its timers has no budget left when the mayday is read, so the veto is dropped | The veto is kept, and goes first in the next turn |
| One that lags goes on echoing through a relay that the block has cut | A direct try drops the relay |
| A blocked gateway that lags sends no mayday | It does once it hears only a few |
| Its detours send up to 26 pleas a turn, which leaves no echo | It sends two for each |

| Simulated runs that deny | 0.6.1 | Now |
|---|---|---|
| The bridge lags | 56 of 320 | 0 of 200 |
| The blocked gateway lags | 54 of 64 | 0 of 200 |

The test's paused gateways did not learn how long their datagrams had waited, as an agent does from the kernel's stamps. Without that, 4 of 160 lagging bridges still denied: each was idle, had no timer due in a turn, and so saw no lag at all.
Leaving out the veto at the first accusation had 2 of 160 deny, so it stays.

**Test.** `TestABlockedGatewayIsNotDeniedWhenItOrItsOnlyWayLags`. `-block-runs=200` gives the figures above.
