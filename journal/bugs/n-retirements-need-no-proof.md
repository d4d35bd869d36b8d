# A member can undo a retirement with no fresh proof

Status: open.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A simulated member answered a lookup of a dark, retired gateway with that one's last address. The origin still had its signature for that address, and undid the retirement for the whole fleet.

## Cause

`sightAnswer` takes any found gateway to have run, and a lookup's proof may be old. Entries of the register are unsigned too, so a member can also write one outright, and thus take a dark gateway off the outage list.

## Fix

Untried. An entry needs a signature: an operator's to retire, and the operator's or the gateway's own over that version to undo it. Behind a cut, a gateway cannot sign a version that it has not heard of, so its witnesses would need a signed moment.

## Test

`TestARepeatedAddressUndoesNoRetirement` in lab/sim.
