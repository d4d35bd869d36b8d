# A client took its own delays for an agent's silence

Status: fixed.

## Found by
A model testing the clients.

## How it showed
It denied what its second agent reached, beside a hung resolver, an empty CA file, a tunnel's handshake, a proxy's rate limit, a past fade, its own pause or its own upload.

## Cause
Silence was all the time since a probe began, and one 503 ruled an agent out.

## Fix
Only time in which the agent could be asked and heard counts (`client/listen.go`). Each request tries a silent, distant agent again. A proxy must let nothing through for 7 s.

## Cost
Beside a distant agent that is off, each denial and page takes 0.7 to 2 s. A limit that passes nothing for 7 s still counts as silence, and so does a link that is just back and needs over 2 s to show it.

## Tried in vain
The same waits with no bounds. They refused every denial beside a dead agent behind HAProxy, nginx or a slow link.

## Test
`TestAnAgentThatCouldNotBeAskedIsNotSilent`, `TestTheClientsOwnPauseIsNoSilence`, `TestALookupAfterAFadeAsksTheAgentAgain`, `TestAnUploadIsNoSilence`, `TestAnAgentThatIsOffIsRuledOutBehindAProxyOrASlowLink`.
