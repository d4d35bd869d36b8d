# `Retired` passed over an agent that gave no list

Status: fixed.

## Found by
A model testing the clients.

## How it showed
Beside an agent that was busy or rejected the token, the list had only the other's retirements, and no error.

## Cause
Only questions to the fleet needed every agent's word.

## Fix
This one does too. An agent that is gone or isolated is still excused.

## Cost
Such an agent makes the list a retry that names it.

## Test
`TestRetiredPassesOverNoAgentThatRuns`.
