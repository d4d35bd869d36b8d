# A leaf's own agent among several ended watches and retirements

Status: fixed.

## Found by
Two models that tested clients and the operator's tools.

## How it showed
`watch --api LEAF --api CENTER` exited 2, and a running watch ended when one agent became a leaf. `outage --retire`, `--retired` and `--unretire` through the pair always exited 3, though the center took each decision.

## Cause
The client took any agent's 400 for its own bad input. And it waited for a leaf to confirm retirements, which a leaf never has.

## Fix
An agent's refusal of a watch or picture ends the request only if all refuse. Otherwise that agent is excused. Retirements and revocations go to the agents that are no leaves, and a leaf refuses a retirement at once. A leaf is still asked whether it reaches a gateway that is to be retired.

## Cost
With several agents, those commands first ask each for its status, for up to 2 s. A watch does not follow what only the leaf's agent reaches.

## Tried in vain
Nothing.

## Test
`TestAWatchGoesOnBesideALeafsAgent` and `TestALeafsAgentNeedNotConfirmADecision`.
