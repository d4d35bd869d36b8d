# `revoke` at a restarting agent ended the fleet key

Status: fixed.

## Found by
A model testing the operator's tools on real agents.

## How it showed
During a move from a key, `revoke ID` went to an agent that had only credentials and had not joined yet. It took the revocation, which ended the key file, and three gateways with no certificate were shut out.
Revoking the two gateways whose key files the agent knew of did the same.
A cut-off agent also passed the roll call for a new authority's first revocation, since it had nobody to ask. After the heal, that shut out every gateway that lacked the new `ca.crt`.

## Cause
Knowing of no objection was taken for knowing that there is none.

## Fix
A fleet's first revocation waits up to 10 s for the agent to have its fleet's key, and not to be cut off. After that it exits 3, with nothing changed.
If the key is said to be from a file, and no gateway that is staying has signed that it has one, the agent asks its neighbors for 12 s. A roll call needs an agent that is not cut off.

## Cost
The cut-off side of a fleet that has never revoked anything needs `--force`. A thief that feigns a key file puts its own revocation off by 12 s.

## Tried in vain
On paper: a roll call for key files. An agent with only credentials cannot hear the gateways that it would be looking for.

## Test
`TestAnAgentThatHasNotMetItsFleetEndsNoKeyFile`, `TestRevokingSomeWithAKeyFileDoesNotEndItForTheRest` and `TestACutOffAgentTakesNoFirstRevocationOfANewAuthority` in cmd/fernmoor.
