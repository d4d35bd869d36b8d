# While a fleet is half 0.3.0, new agents too leave out the living after a merge

Status: open. One way in is closed. The run that showed it was not repeated.

**Found by** the independent check, with `verify --gateways 120 --seed 27002 --other` and a program of 0.3.0.

**How it showed.** After heals and merges, complete ranges left out running gateways. Some came from new agents.

**Cause,** from reading. A hole is settled by two other rosters. Those of 0.3.0 stay trusted through a merge, and pass no sign of it on. Their denials do not say that they are cut off either.

**Fix so far.** An origin takes no other roster's word while its own has a sign of another fleet. [K2's fix](k02-roster-trusted-after-a-merge.md) gives it that sign from any new neighbor that shows no digest.

**What is left.** An origin with no sign yet still takes their word. A new flag could tell their reports apart, but 0d917d4 would not set it either, so a fleet that mixes this build with that one would refuse more than that one alone.

**Test.** `TestOtherRostersDoNotVouchForAHoleWhileThisOneHasASignOfAnotherFleet`. `TestRostersThatMissedAMergeDoNotHideAGateway` is expected to fail.
