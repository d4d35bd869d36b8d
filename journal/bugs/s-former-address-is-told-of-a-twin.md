# A gateway at another's former address took its own id for disputed

Status: fixed.

## Found by
A model that traced the generated storms for refusals.

## How it showed
In `storm-random`, gateways came back after a blackout on addresses that others had had. Many gave no word for up to 15 s, though nobody held their ids elsewhere.

## Cause
Each challenge to an id that was held at another address carried word of a twin. That word names no id, so whoever had the old address by then took it for its own.

## Fix
It goes only to a gateway that has called or echoed with that id. In the traced run, the samples of a disputed gateway fell from 719 to 48. No fewer requests gave up there, since the same gateways were on jammed radios.

## Cost
A real claimant that is challenged first hears of the dispute one round trip later. Agents of earlier releases still send the word.

## Tried in vain
Nothing.

## Test
`TestOnlyAClaimantIsToldThatItsIDIsHeld`, which failed before the fix.
