# A forwarder quit if it started while the agent's API was locked

Status: fixed.

## Found by
A model testing the forwarder on real agents.

## How it showed
Both restarted while the callers file was missing for 4 s. The forwarder, whose token was right, exited 4.

## Cause
Any refusal before a run's first answer passed for a wrong token.

## Fix
That holds only if the state file shows no earlier work.

## Cost
Such a forwarder with a wrong token now logs that and waits, as a running one does.

## Test
`TestARefusedTokenEndsOnlyAForwarderThatHasNeverWorked`.
