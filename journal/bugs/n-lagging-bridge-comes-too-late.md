# A gateway whose only way is a neighbor short of CPU is denied

Status: open. It is rarer than it was.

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
Some of what is left lasts for 20 s, and was not traced.

**Test.** `TestABridgeThatLagsGetsNobodyDenied` is expected to fail.
