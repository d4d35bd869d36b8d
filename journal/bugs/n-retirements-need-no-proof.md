# A member can undo a retirement with no fresh proof

Status: open.

## Found by

A model's [review of identity](../identity-review.md).

## How it showed

A simulated member answered a lookup of a dark, retired gateway with that one's last address. The origin still had its signature for that address, and undid the retirement for the whole fleet.

## Cause

`sightAnswer` takes any found gateway to have run, and a lookup's proof may be old. Entries of the register are unsigned too, so a member can also write one outright, and thus take a dark gateway off the outage list.

## Fix

Half is done. With certificates an answer is no sighting: the origin sends the retirement to the address, and only a gateway that runs there undoes it. A watcher's `up` and a new neighbor had fresh proof already. A neighbor's later Syncs have none.

A member can still write an entry outright, even with the last version, after which that id cannot be retired again. The gateway's own signature on an undoing would not stop that, because `outage --unretire` works at any agent, and a thief has one. It takes all of these:

- A role in the certificates of the agents at which operators decide.
- One signature for a whole decision. One for each entry would be 6 MB in a full register, and 12 s of checks at 120 µs.
- A signed moment for the witnesses of a run behind a cut, where the gateway cannot sign a version that it has not heard of.
- Signatures in the ledger, which now writes entries again from their versions alone.

## Test

`TestARepeatedAddressUndoesNoRetirement` in lab/sim passes. `TestAMemberCannotWriteAnUndoing` is marked.
