# A client denied what an isolated agent would find over a slow link

Status: fixed.

## Found by
A model testing the clients.

## How it showed
In a test, an agent that warned `isolated` found a gateway after 3 s, and the client had denied it by then. On real agents, the own gateway of an isolated agent with no address was denied too.

## Cause
Each request gave such an agent 0.7 s. But until it has given up its last neighbor, which took about 6 s more, it still calls the gateways whose addresses it knows.

## Fix
While its status lists a neighbor, each request gives it the longest round trip too. With none it asks nobody, and is passed over within a second. Its own gateway is a retry if it has no address.

## Cost
In those first seconds of an agent's isolation, a denial or `down` takes 3.7 s, where 0.6.0's manual said a second, and an attempt of 3 s is refused. The tests of that second now use an agent with no neighbors.

The second cannot be kept before that. Take an agent whose neighbors have just gone silent, and a gateway that only it may reach, at a round trip of 3 s. Whether that runs or not, the agent and the client see the same for 3 s. A denial in that time is wrong in one of the two runs.
A health report waits twice so, for 8.8 s in all.

## Tried in vain
Only on paper: a wait that goes by its neighbors' round trips. That keeps the second on quick links, but the slow gateway need not be a neighbor.

## Test
`TestWhatAnIsolatedAgentFindsSlowlyIsNotDenied`, `TestAnIsolatedAgentThatStillHasNeighborsHoldsADenialForOneRoundTrip`, `TestAnIsolatedAgentThatStillHasNeighborsHoldsADownForOneRoundTrip`, `TestHealthAsksAnIsolatedAgentLast`.
