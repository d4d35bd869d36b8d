# A new watch and the outage list denied an isolated agent's gateway

Status: fixed.

## Found by
A tester of the core.

## How it showed
A client had two agents, and the radio of one was out. `lookup` and `range` gave that gateway. A new watch said `synced` without it, and `outage` listed it as dark with exit 0.

## Cause
Both passed an isolated agent over. A watch looked up only gateways that its caller already had as up, and [the fix for ranges](n-range-omits-an-isolated-agent.md) served only pages.

## Fix
A watch that lacks the gateway of an isolated agent looks it up, before `synced` and every 10 s. The outage list looks it up before it calls it dark.

## Cost
That lookup.

## Tried in vain
Nothing.

## Test
`TestANewWatchAndTheOutageHaveAnIsolatedAgentsOwnGateway`.
