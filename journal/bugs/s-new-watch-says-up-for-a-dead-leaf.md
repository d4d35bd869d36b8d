# A new watch said up for a dead leaf

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
Leaves were killed. A watch that began 10 s later gave `up` for them, and `synced` with no mark. Their `down` then said that they ran until it began.

## Cause
A lease that was on time passed for a sign of life.

## Fix
A watch with a reader gives a leaf only once that has run since the watch began, and has it called for that. The outage list's own watch goes by leases, and dates them by their last word. A `synced` names the leaves that it only awaits, so that a client which reconnects calls none of them down. [The design](../leaves-runs.md) has the options.

## Cost
One call of about 110 bytes for each leaf as such a watch begins. One that cannot be called is missing, with the mark, until its next keep-alive.

## Tried in vain
Nothing.

## Test
`TestANewWatchSaysUpOnlyOfLeavesThatHaveRunSinceItBegan` and `TestAListThatOnlyAwaitsALeafsWordDarkensNobody`. For dates, `TestALeafRanWhenItWasLastHeard` and `TestALeafThatIsASuspectNoMoreStillRanOnlyWhenItWasLastHeard`. For the client, `TestALeafThatANewStreamOnlyAwaitsIsNotDownUntilThatLacksIt`.
