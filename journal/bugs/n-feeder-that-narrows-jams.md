# A feeder whose links narrow under load jammed for 10 to 15 s

Status: fixed.

## Found by
The independent check's phase of mixed links. A model traced it, with that phase and its load in the simulator.

## How it showed
Requests about narrow feeders were refused for 10 s (P9), and so were those about a storm that came 10 s later. With the links narrowed 25 s earlier, the same storm had hardly a violation.

## Cause
- A member took 7 s to learn its rate, since its trains were lost in the full queue. Meanwhile it sent, and was sent, twice what its link carries.
- Every member was accused, and answered all its neighbors three times a second. That was a fifth of what the full links were offered.
- A collector had every origin make a last call to each member that had ever been silent.
- A fast link took a train's lost tail for its own, when the last cars had gone to such members. One then held its feeder for 15 s.

## Fix
- A full downlink delivers back to back, so the times of 48 packets give its rate with no train (`pacer/cadence.go`). Real agents read it to within 4%, mostly in 1 to 3 s.
- A neighbor whose narrow link is full gets the first answer, and then one every 1.2 s.
- A collector names only those that it misses now.
- A fast link needs two low readings, if more than they show is arriving.

Seven simulated seeds at 300 had 579 late requests before, and 146 after. One run each of 200 real agents on a busy machine had 63 violations and 44. [The check still fails](n-independent-check-fails.md).

## Cost
About 400 bytes of memory. A narrow uplink behind a wide downlink is found one train later.

## Tried in vain
Fewer relays beside full links changed nothing. A rule that every packet must keep to the rate within 10 ms was a little quicker in the simulator, but one stall of the processor defeats it.

## Test
`TestAFeederThatNarrowsUnderLoadSoonKeepsToItsRate`, and `pacer/cadence_test.go`.
