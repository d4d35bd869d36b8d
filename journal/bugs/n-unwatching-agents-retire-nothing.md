# Two agents that no longer watched retired nothing

Status: fixed.

## Found by
A model testing the clients.

## How it showed
`outage --retire` of a dead gateway through both exited 0 with a count of 0, and `outage` then listed it, 3 times of 3.

## Cause
The client sends only the ids that the agents list as dark, and asking for that starts no watch.

## Fix
If no agent vouches for the range, the client first watches it. If that gets no list in time, it is a retry.

## Cost
That watch.

## Test
`TestAgentsThatAreNotWatchingLookBeforeTheyRetire`.
