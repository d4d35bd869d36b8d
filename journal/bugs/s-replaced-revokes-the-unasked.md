# `revoke --replaced` shut out gateways that it could not ask

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
A gateway that still had its old certificate was revoked for good, with exit 0, if it was paused, in a fade, a slow leaf behind NAT, or ran 0.6.1.

## Cause
The command dropped the error of its question, and took no serial number for another one.

## Fix
It revokes only once each gateway has named another serial number. A leaf's hosts answer for it.

The same mistake was in four more places, which were found by reading. An old copy of the folder took `retry` for a mistyped id. The check after `--serial` took a marked denial for a gateway that is gone, and so did a roll call. A renewal went ahead though a listed gateway had not answered.

## Cost
A dark gateway's old certificate can be revoked only without `--replaced`. A renewal waits for a gateway that is listed and does not answer.

## Tried in vain
Nothing.

## Test
`TestReplacedRevokesNothingOfAGatewayThatHasNotShownAnotherCertificate`, `TestAnUnansweredRollCallStopsARenewal`.
