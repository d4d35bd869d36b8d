# A dropped authority's gateways kept the group key

Status: fixed.

## Found by

A model testing the operator's tools on real agents.

## How it showed

After all five steps of replacing a stolen authority, a gateway that the thief had enrolled still had the fleet's key. It looked gateways up, and retired one.
An honest gateway that was dark during steps 4 and 5 came back with that key too, and kept the others' requests refused.

## Cause

The key changed only with the revocations. And a gateway whose certificate had failed its check was still heard, so it was never found and never given up.

## Fix

A gateway that starts without one of its former authorities notes the fleet's key once it has joined. Unless another has come after 5 s, or 20 ms for each gateway of the fleet, it makes one. The new file `authorities` keeps that duty across restarts.
The key must replace one that fits the same revocations, on 0.6.0 too. There the lower id wins, so secrets are drawn until the id is just lower.

A run that answers with an untrusted certificate goes unheard for 10 minutes. That covers step 5 itself, while some gateways still give it each key.

## Cost

A change of key every 25 s or so during step 5, or two every 20 minutes among 60,000. Each takes some 65,000 hashes on one gateway, over 3 s.
During that step, ranges that hold the id of a gateway which missed step 4 can be refused just after its return. In six simulated runs, 3 of 294 were after the first 30 s, against 165 without the second rule.

No change is asked for by a gateway of 0.6.0, or one that has lost its data folder in that step. Nor can one be made once the id is near zero: by arithmetic that befalls 1 in 1,000 fleets of 60,000, and a thief with a changed program can plant such a key during the step. Any revocation then changes the key, as the manual says.

A model testing the first fix found a gap. A gateway that restarted while a key spread, and joined under the one before, took the spreading key for the change that it owed. So only its own key, or the second of others', now ends the duty. That costs one more change. Its wait began anew at the first, which made it 40 minutes among 60,000. Now it runs on, so the second follows within seconds.

## Tried in vain

On paper only: shutting old certificates out as soon as one gateway has dropped their authority. One slip during step 4 would then shut out most of the fleet.

## Test

`TestAGatewayOfADroppedAuthorityLosesTheKey`, `TestAKeyThatSpreadAtTheLastRestartIsReplacedToo` and `TestAGatewayThatMissedItsEnrollmentTroublesNoOther` in lab/run/sim. `TestADroppedAuthorityIsRememberedWhileTheKeyStays` in runtime/node. `TestAnothersKeyDoesNotPutOffTheChangeThatALargeFleetIsOwed` in protocol/keyring.
