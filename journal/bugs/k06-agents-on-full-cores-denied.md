# Agents on full cores were evicted and denied

Status: open. It did not show again, and nothing was changed for it.

**Found by** runs of 0.3.0 on virtual machines, with 30 to 60 agents to a core.

**How it showed.** Running agents were evicted, and up to 44 requests denied them. Some had gone without a turn for over the 1.5 s that the promises cover.

**What was tried.** One storm on 300 real agents, half of them on a core with two busy loops of higher priority. It denied nobody and evicted none of the living.
But 2,763 of 10,859 requests gave up, and the fleet was not repaired 39 s after the storm. Virtual machines were not available.

**Test.** `TestStarvedMachinesInAStormAreNeitherDeniedNorEvicted` passes. No test shows the bug, since it could not be repeated.
