# A client denies what an isolated agent would find over a slow link

Status: impossible.

## Found by
A model testing the clients.

## How it showed
In a test, an agent that warns `isolated` finds a gateway after 3 s, and the client has denied it by then. The row's other form is fixed: the own gateway of an isolated agent with no address is a retry.

## Cause
The manual promises a denial within a second beside such an agent. In that second, one whose first answer is 3 s away looks just like one with no link.

## Fix
None that keeps that promise. A longer wait was not built.

## Cost
**`make failover` fails since the other form was fixed.** When its first agent loses all UDP, a lookup and a batch get a retry for that agent's own gateway, where 0.6.0 denied it. Why that agent has no address is not traced. These are single runs of that step:

| Client | The watch is true after | Faults |
|---|---|---|
| 0.6.0 | 5.6 s | 0 |
| The retry, repeated until the deadline | Over 30 s | 4 |
| **The retry, given at once** | 10.9 s | 2 |
| The denial again, by dropping that retry in `aboutGateway` | 6.9 s | 0 |

The third is kept, since the fourth denies a running gateway.

## Test
`TestWhatAnIsolatedAgentFindsSlowlyIsNotDenied`, expected to fail.
