# With a utility's own CA, one blocked pair had lookups refused for 10 to over 33 s

Status: fixed.

## Found by
A model testing the core on real agents.

## How it showed
An origin could not reach one other gateway. With RSA chains, 5 of 8 such lookups took over 10 s. With the built-in authority none did.

## Cause
The origin must get the chain from the keeper that passed the word on. A keeper kept a long chain only if it had just come, so it answered each demand without one.

## Fix
A gateway that is asked for a chain which it lacks fetches it, and has it for the next demand. The first case now has 0 of 8.

## Cost
One exchange of the chain.

## Tried in vain
Nothing.

## A second look

At first a fetched chain waited for the asker's next demand. Only three of those get through a block, so two lost datagrams had the lookup refused, and the test failed on 5 of 60 seeds. The chain is now passed on as it comes, and all 60 pass.

## Test
`TestAGatewayWithALongChainIsFoundAcrossABlockedPair`.
