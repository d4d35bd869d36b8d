# Clients denied gateways that an `isolated` agent found

Status: fixed.

## Found by
A model testing the clients.

## How it showed
An agent was cut off with three gateways that were not its neighbors. It found them all the time, but warned `isolated` for 6 s. A client of it and another agent gave them as down, and left them out of ranges, with no mark.
An isolated agent also finds itself, so `status 0/0` exited 0 or 3, by whose reply came first: 0 in 14 runs of 20. First in the list, it made that command take 39 s.

## Cause
The warning went by neighbors alone. Once a client had seen it for 0.7 s, it gave that agent no time at all, and a watch asked it nothing.

## Fix
A gateway does not warn `isolated` within 3 s of another's report to one of its searches. Each request gives an isolated agent 0.7 s, and a watch looks a gateway up before it calls it down beside one. It is the last to be asked for a report on health. `status 0/0` then exited 0 in 10 runs of 10.

## Cost
Beside an isolated agent, each negative answer and `down` takes 0.7 s. A busy agent that loses its link warns up to 3 s after, and holds negative answers until then.
An agent that has had no report for 3 s is still passed over after 0.7 s, though a first search over a slower round trip might succeed. That was not tried.

## Test
`TestWhatAnIsolatedAgentFindsIsNotDenied`, `TestHealthAsksAnIsolatedAgentLast`, `TestAGatewayThatFindsAStrangerIsNotIsolated`.
