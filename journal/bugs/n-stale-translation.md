# Retries kept a router's stale translation alive

Status: fixed.

## Found by
A model, on real agents behind a router whose plain uplink came 20 s before its tunnel.

## How it showed
If the tunnel dropped the translated source, a new gateway had not joined after 180 s. If it carried it, a restarted member was found at the router's address by all 11 others, for good.

## Cause
A router keeps a flow's translation while the flow is used, and a gateway knocks every 3 s from one port.
And a gateway took a translation once two peers had named it, unless one reached its own address. None tried.

## Fix
`transport.StaleFlows` pings one silent seed at a time from a fresh port. If that is answered twice in a row, and the gateway's own port is not, nothing is sent to that seed for 40 s, then 80, 160 and 320. The gateway joined 65 s after the tunnel came.
A gateway that is named by a translation has the peer relay a claim to the machine's own address. If that arrives, it gives out its own.

## Cost
One datagram every 10 to 60 s while a seed beyond a router has never answered, and one every 15 s from a gateway that gives out a translation.
A firewall that drops only what comes in to the gateway's port looks like a stale translation. Once it is opened, a gateway with a sole seed can wait 80 s more.

## Tried in vain
Nothing else was built. Pauses with no test would have delayed the join of every gateway with one seed whose link merely came late. And in a site that has formed, borrowed and relayed knocks would have kept the flow alive.
To send one of the knocks from the fresh port would have given busy hubs false pointers to pass on.

A seed that has answered since the start is not tested. Its fleet knocks from the other side, by new flows. That was only reasoned.

## Test
`TestRetriesDoNotKeepAStaleTranslationAlive`, `TestAGatewayThatIsReachedAtItsOwnAddressTakesNoTranslation`, and `TestASeedIsLeftAloneOnlyIfItAnswersAFreshPortAndNotTheGatewaysOwn`.
