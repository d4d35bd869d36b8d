# One gap in one view had hosts mark thousands of answers in a storm

Status: fixed.

## Found by
`leaves-storm` at 16,000 simulated gateways.

## How it showed
For 7 s after 15% of the members died, 3,222 answers were marked `partitioned`, all through hosts. Nobody was cut off.

## Cause
Our first guess was the hosts' own counts, since their ids lie at the end of the line. Those never fell under four fifths.

Four of the 2,900 members did count under half, one of them 1,032, for a moment each. They marked their denials for some seconds. A host makes so many searches that it soon had to take such a denial, and an origin that has taken one marks all its answers for a while.

Each low count came from a single neighbor's view: without that lookout, the count was right. It had dropped a dead gateway and had yet to find the next one with that bit. Its walk then seems never to leave that level, so the count takes a wide span of bits as watched for the rest of the line, and each far gateway stands for too few.

## Fix
The count keeps track of how many gateways should have come into each lookout's span. After six, it halves the span. To rely on a lookout for less, by what has been seen so far, leaves the estimate fair. Fleets of up to 256 count with their roster, as before.

With one death among the gateways in sight, in 40 lines of 3,000:

| Count | Deaths that take over two fifths off it |
|---|---|
| Before | 117 |
| A walk is moved on after five gateways on one level | 6 |
| Now | 0, and none takes a fifth |

## Cost
At the end of the line, the standard error of a count went from 11.5% to 11.7%.

## Tried in vain
The second row. A lookout with few far neighbors never meets five.

## Test
`TestNoOneDeathTakesAFifthOffTheCountOfALargeFleet`.
