# The roll call before a revocation missed running gateways

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

Each of these commands exited 0, and shut out a running gateway of this release:

- `--renew`, if a gateway of 0.6.0 collected its page of the roll.
- `--renew`, if its answer was lost.
- `--fleet-key`, if another authority had enrolled it.

## Cause

Release 0.6.0 drops the list of trusted signers from what it collects. No answer passed for consent. And the roll was called only while an authority was being replaced.

## Fix

Such a page is collected again by a newer gateway. A renewal asks the unanswered until they answer, and exits 3 if its time runs out. The end of a key file calls the roll too, unless it is forced, which its version then says.

## Cost

A member that is found but never answers makes `--renew` need `--force`. It still cannot hold up a revocation.

## Test

`TestAnOlderCollectorHidesNobodysDistrust` and `TestALostAnswerHidesNobodysDistrust` in runtime/health. `TestAKeyFileIsNotEndedUnderAGatewayOfAnotherAuthority` in cmd/fernmoor.
