# A merged outage list passed over what the agent beyond a cut knew

Status: fixed.

## Found by
A model testing the watches and lists on real agents.

## How it showed
1. While that agent had no list yet, `outage --api A --api B` exited 0. It lacked a gateway that had joined and died beyond the cut, and dated another 49 s before its death.
2. The same command listed a gateway as dark that this agent had retired.

## Cause
1. A list that no watch vouched for counted as that agent's word.
2. Only the large side was asked for its retirements.

## Fix
1. At any sign of a cut, the list is complete only once each agent at work has its own. A list has the new field `filling`, and is marked `partitioned` with no watch too. The command waits for all until its timeout.
2. What the agent that is cut off has retired in the cut is left out. That counts from its last break, or from when the large side lost those of the range that run beyond it.

## Cost
In a partition, a program that calls only `Outage` gets no complete list unless each agent watches the range. In a range where none runs beyond the cut, a restart there has that gateway listed as dark again. An agent of 0.6.0 does not say that it is filling.

## Tried in vain
Nothing.

## Test
`TestAnOutageIsNotCompleteUntilTheAgentBeyondACutHasItsList` and `TestWhatWasRetiredBeyondACutIsNotDark` in client.
