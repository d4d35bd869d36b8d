# After a clock was set back, the history's gaps named the wrong times

Status: fixed.

## Found by
A model reading the history's code.

## How it showed
In a test, the clock was an hour ahead during a break in the watching, and was then corrected. No gap covered the true time of the break. An outage across such a step also had a wrong length, shown as exact.

## Cause
Stored events never change, and only a step ahead entered a gap.

## Fix
A step back of 5 s or more enters a gap for its own moment, and enters the gaps of this boot again by the new clock.

## Cost
Up to nine events for each range of the picture. Earlier events keep the dates that the clock gave them.

## Tried in vain
Nothing.

## Test
`TestAClockThatIsSetBackLeavesGapsWithTheRightTimes` in runtime/store. No real agent has shown it, since that needs a machine whose clock may be set.
