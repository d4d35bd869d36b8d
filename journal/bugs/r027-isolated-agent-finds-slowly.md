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
None.

## Test
`TestWhatAnIsolatedAgentFindsSlowlyIsNotDenied`, expected to fail.
