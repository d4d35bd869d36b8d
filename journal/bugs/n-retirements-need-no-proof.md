# A member can undo a retirement with no fresh proof

Status: limit. It is a stated limit of trust, and has no proof. A replay undoes none, and nothing is for good any more.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A simulated member answered a lookup of a dark, retired gateway with that one's last address. The origin still had its signature for that address, and undid the retirement for the whole fleet.

## Cause

`sightAnswer` takes any found gateway to have run, and a lookup's proof may be old. Entries of the register are unsigned too, so a member can also write one outright, and thus take a dark gateway off the outage list.

## Fix

Half is done. With certificates an answer is no sighting: the origin sends the retirement to the address, and only a gateway that runs there undoes it. A watcher's `up` and a new neighbor had fresh proof already. A neighbor's later Syncs have none.

A member could also use up an id's versions, after which that could never be retired again. Now versions have a ceiling, which is an undoing, and which rises once the keys from before a revocation are useless.

A member can still write an entry outright. No fix exists while a fleet may have a center on 0.6.1, or roll one back:

1. Its operator's confirmed decision travels as an unsigned entry under the group key, and must reach every gateway.
2. A thief with that center's files can run the same program and command, and so send the same bytes.
3. So a gateway that refuses the thief's entry loses the operator's. Nor can it demand signatures once it has seen only newer gateways, since that center may be dark, or be rolled back later.

Without 0.6.1, these would still stand in the way:

- `outage --retire` works at every agent that `enroll` has made, and a thief has one. Signing alone cannot tell the two apart. A role for control centers could, but as a default it would end that.
- An undoing behind a cut is a witness's word of what it has heard. To prove it, each gateway would have to sign the time for its neighbors every few seconds, which by arithmetic is a quarter more idle traffic.
- A signature for each entry is 6 MB in a full register, and 9 s of checks on every gateway. One for each decision needs the decision's list of ids to travel with it.

The history shows each such decision, and an operator can reverse it.

## Checked by a second reader, a model

With one key for the fleet, a thief has all that an operator has, so nothing can tell them apart. With certificates that is not so: a role for control centers, and signed decisions, would do, once no center runs 0.6.1.
That is not built. It takes a member that misuses its key, so it stands as a stated limit.

## Test

`TestARepeatedAddressUndoesNoRetirement`, `TestARetirementByAMemberCanBeUndone` and `TestARevokedMemberHasUsedUpNobodysVersions` in lab/run/sim pass. `TestAMemberCannotWriteAnUndoing` is marked.
