# The fleet's record stayed aside if the fleet had halved meanwhile

Status: fixed.

**Found by** a tester of the record's last fixes, on real agents, in one run.

**How it showed.** Half of a fleet went dark, and the rosters forgot them while the gateway with the picture was on a bench. Back home, its list was complete with none dark, and a retirement was missing.

**Cause.** [Setting a record aside](n-bench-with-the-fleets-name.md) spares a fleet that has shrunk, and taking it back did not.

**Fix.** Both go by one rule.

**Cost.** None is known.

**Tried in vain.** Nothing.

**Test.** `TestAFleetThatHasShrunkMeanwhileGetsItsRecordBack`.
