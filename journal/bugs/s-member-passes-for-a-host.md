# Any member could pass for a host

Status: fixed.

## Found by
A model that listed the known bugs, from [the design of leaves' certificates](../leaves-certificates.md).

## How it showed
In the simulator, a member that saw a watcher's traffic answered in a host's name. The watch gave `up` for a stopped leaf, and `down` with the reason `power` for a running one. A lookup found a stopped leaf. Release 0.6.1 promised that no member could forge either event.

## Cause
An origin checked that the host had once signed for its address, and that a Tell named that address. But any member can write any sender and address under the group key.

## Fix
An Ask can carry a challenge, and the host then signs its Tell. A watch takes no running or goodbye without that. A lookup needs it only for the first word on each leaf, as it needs a member's signature only once. [The options](../host-signatures.md) are in the journal.

## Cost
12 bytes an Ask and 74 a Tell, with a signature at the host and a check at the origin, for each check of a watch and each first lookup of a leaf. A host of the preview of 0.7.0 costs an origin one more round trip after a minute or two without a question.

## Tried in vain
Nothing.

## Test
`TestAMemberThatSeesTheTrafficCannotSpeakForAHost`, `TestAHostOfThePreviewIsBelievedOnceItHasProvedThatItIsOne`.
