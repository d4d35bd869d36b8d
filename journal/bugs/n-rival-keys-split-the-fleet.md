# Revocations in a row split a fleet whose gateways restart or return

Status: fixed. Release 0.6.1 has the same code.

## Found by
A model that [checked this release](../check-0.7-first.md#a-gateway-that-had-restarted-was-denied-after-its-acknowledgement) on real agents, once in 104,013 denials.

## How it showed
During revocations and a storm, a gateway that had just restarted denied a running one, with the mark `partitioned`.

That run left no trace. We copied its faults into the simulator, with most lookups from gateways that had just joined, and 3 fleets of 60 denied the living in the same way.
So the cause below is proved for those, and only likely for the real run.

## Cause
Our first guess was a joiner's tenure that began too early. It was the group key. For up to 12 s, some gateways could not read the others, so they gave them up and joined among themselves.

A step of the key exchange names only the sender's best key, which is the next one while a change is under way. Two gateways that agreed on that had nothing more to say, though each sealed with a key that the other lacked. They came to that in three ways:

- One had been away, and had missed the key that sealed, or had made a rival.
- While the fleet's key does not fit its revocations, a newcomer's own key does, and so wins. Joiners took that in place of all their keys, and passed it on to other joiners.
- A gateway that returned took the fleet's key for its next. A further revocation within 3 s made it drop that.

## Fix
Whoever greets with the next key is written to under that key. It also gets a handout, and accepts the key that seals there, unless that is older than its own.
A joiner with neighbors takes a newcomer's key only as its next. A dropped key stays accepted if a fleet seals with it.

We counted the fleets of 40 in which a gateway could not talk to a third of the others for 2 s. Each had a fault every second for 90 s, a fifth of them revocations.

| | Fleets | Which gateways count |
|---|---|---|
| Before | 37 of 60 | All |
| The handout | 31 of 60 | All |
| And a dropped key stays, and a newcomer takes the fleet's | 10 of 40 | The acknowledged |
| And joiners keep theirs | 3 of 40 | The acknowledged |

The last row leaves out those that talk under the next key. The one of its three that we read was a group that had just come back from a long cut. Of 100 fresh fleets under the lookups, one had such a gateway, and none denied the living.

**Our mistake.** That first fix let a gateway with a next key accept any older one. So one that returned from a long cut brought a thief's key back for 25 s. We found that by reading, and it was in no release.
With the fix as it is, no running gateway was given up in 210 fleets. Without any fix, that happened in 2 of 156. The table was not taken again.
On real agents, the check's trial with two rounds of revocations had no wrong denial in 12,912, with the first fix.

## Test
`TestJoinersKeepTheFleetsKeyWhenANewcomersIsTheNext`, `TestGatewaysThatAgreeOnTheNextKeyReadEachOther` and `TestOneThatReturnsBringsNoOldKeyBack` in lab/run/sim.
