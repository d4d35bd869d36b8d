# A client that could not dial took the agent for gone

Status: fixed.

## Found by
A model testing the clients, by reading.

## How it showed
In a test, a client with no free file or a failing resolver denied a gateway that its second agent reached.

## Cause
Any error of a dial excused the agent.

## Fix
A shortage on the client's machine, or a name lookup that fails other than with "no such host", makes a negative answer a retry that names the agent.

## Cost
While the resolver fails, an agent that is given by name holds every negative answer. A resolver that hangs was [fixed later](r028-own-delay-passes-for-silence.md).

## Test
`TestAnAgentThatCouldNotBeTriedIsNotGone`.
