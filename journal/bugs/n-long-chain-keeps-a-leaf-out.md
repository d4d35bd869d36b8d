# A leaf with a long chain took minutes to join on a lossy link, and never did on a narrow one

Status: fixed.

## Found by
[The second trial of leaves](../leaves-second-trial.md). The narrow link was found while writing the test.

## How it showed
With chains of 5 KB, the last of 40 simulated leaves that restarted at 30% loss joined after 126 s. Its old lease had lapsed by then, so it was denied. Behind a queue of 200 ms at 64 kbit/s, they had not all joined after five minutes.

## Cause
A chain is 13 datagrams, and was always sent whole, with 3 s between tries. A short queue dropped the same last ones each time.

## Fix
Each badge says which pieces its sender has, and only the others are sent. A step forward is answered at once, and the time between tries shrinks with what is lacking. The last leaf now joins after 13 to 15 s on both links.
A leaf that has not joined when its last run's lease lapses is still denied. L2 is about joined leaves.

## Cost
Two bytes a badge.

## Test
`TestLeavesWithLongChainsJoinAgainSoonOnPoorLinks` in lab/run/sim.
