# An address for the API that was gone kept the agent from starting

Status: fixed.

## Found by
A model testing the operator's tools.

## How it showed
With the manual's settings for an open API, the machine's address changed, or its link was down at the boot. Every start then exited 4, so the gateway was out of the directory.

## Cause
A failure to bind any address was fatal. DNS had the same fault. The first fix missed link-local addresses, as a second tester found.

## Fix
Such an address is bound all the same, with a line in the log, and serves once the machine has it.

## Cost
A mistyped address is a line in the log, and no longer an exit.

## Tried in vain
Nothing.

## Test
`TestAnAgentRunsThoughAnAddressForItsClientsIsGone`.
