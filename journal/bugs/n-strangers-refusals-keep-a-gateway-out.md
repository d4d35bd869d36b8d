# A stranger's refusals kept a gateway out for good

Status: fixed. It came from [the fix for an untrusted member's flood](n-untrusted-member-floods.md), and was in no release.

## Found by
A second reader, a model.

## How it showed
In the simulator, a gateway moved while it was cut off, and anybody sent it one unsigned refusal every 3 s. It was still denied, with no mark, 15 minutes after the heal. With junk as well, so was one that had not moved.

## Cause
After 30 s of refusals with no neighbor, a gateway gave up its key and stopped knocking. The next greeting was to bring the key back, but nobody knew its address, and junk could use up its own greetings.

## Fix
Only refusals under the group key begin that. Others count once it has given that key up, until it has a fleet's key again.

## A thief with its key
A thief with the key that a cut-off gateway still had could begin that too, and keep it up after the heal. A refused gateway now greets one of its seeds or remembered peers every 5 s, whatever others draw from it.

## Test
`TestAStrangersRefusalsKeepNoGatewayOut` and `TestAThiefWithItsKeyKeepsNoGatewayOutAfterAHeal` in lab/run/sim.
