# A client of several agents mistook twins for one gateway, and the reverse

Status: fixed.

## Found by
Models testing the clients and checking histories, and one that followed up their leads.

## How it showed
- A gateway that moved between two agents' replies was a conflict, if the client's second look ended in a retry.
- With a slow second agent, that look could hear only the first, and gave twins as a plain find.
- A gateway with two addresses was a conflict while agents found it at one each. Only a test shows that: 24 restarts of real gateways did not bring it about.
- A watch gave a twin across a cut as a plain `up` for 0.1 s, or for as long as its lookup failed.

## Cause
The client compared only addresses, and took whatever came of its second look.

## Fix
A far status now has the gateway's `run`, which is the boot number in the header of its reply. Where no single agent names a conflict, every agent is asked for that status. One run at two addresses is no conflict. If an agent neither answers nor is excused, the answer is a retry that gives both addresses.
A watch holds the `up` of another run back until that is settled, and gives both addresses if it cannot be.

## Cost
A conflict that only the client sees takes two more requests if it is none. While one agent still has the old run, a watch shows a move about 0.1 s later. Agents before 0.5.0 give no `run`, so through them two addresses stay a conflict.

## Test
`TestASecondLookThatFailsIsARetry`, `TestOneRunAtTwoAddressesIsNoConflict`, `TestAWatchNeverShowsATwinAsAPlainUp`, `TestAConflictThatOneAgentNamesNeedsNoSecondLook`.
