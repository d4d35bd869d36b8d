# A gateway that could not join flooded its link and its fleet

Status: fixed. [A member that is no longer trusted](n-untrusted-member-floods.md) was mended later.

## Found by
A model, on real agents: with certificates, one gateway behind a NAT that keeps its port used 143 GB a month. A simulated test of eleven ways to be stuck then found the others.

## How it showed
The most that any of 21 gateways sent, in multiples of an idle one's 100 bytes a second, 10 to 15 minutes in. *Before* already has the first fix below, but for the first row.

| The stuck gateway | Before | After |
|---|---|---|
| A newcomer with a certificate, behind NAT | 135 | under 4.5 |
| A newcomer that is deaf, or advertises a dead address (2 to 7 minutes in, before any fix) | 16 to 18 | 3.4 to 4.6 |
| A member that restarts with a dead or another's address advertised | 53 to 68 | 5 to 11 |
| A member that restarts behind NAT, with a certificate | 37 | 8 |
| A member that restarts mute or deaf | 11 to 24 | up to 8 |
| A member that has the group key, and whose authority is not trusted | 87 | 17 |

## Cause
- A gateway signs for no address on others' word. So its peers answered it, and never took its echo. Each answer made it send its view again, and each view drew an answer.
- In a small fleet, each call of a stranger set off a whole trial, with relays and helpers. Its end made a lost peer anew, which started the knocks over. So did each echo from an alias.
- A lonely gateway greeted with every knock, and lent its seeds with every knock.
- An untrusted caller was shunned only by those who challenged it, and used the others as relays.

## Fix
A demand to prove a translated address has the gateway state its own, so it stays out like any that cannot be reached. It does not doubt its key while peers say that its address is at fault.
`base.Repeats` slows anything that has been repeated for one peer for two minutes: greetings, loans of seeds, and whole trials where either end has not joined. In between, a call gets one bare try. A joiner that clings to a gateway for that long is challenged.
Nothing changes between members, or in the first two minutes, so no denial or repair is timed differently.

On real agents the first case went from 143,245 to 2,003 MB a month, measured 30 to 90 s after its start. A routed gateway used 611 there.

## Cost
A gateway that has been stuck for minutes, and then gets only a relayed way, waits up to a minute more for its join.

## Tried in vain
To ration only the helpers' search left the members' rows as in *Before*. To key the rations by address failed where the stuck gateway advertised a living one's, whose echoes reset them.

**What is left.** A member that is blocked from all but one gateway has all its edges relayed, which costs that one ten times the idle traffic. That is work, and was left.
With certificates, a fleet is not idle two minutes after the garbage of `fernlab chaos --mode garbage --shapes faults --seed 10152 --runs 1 --certificates`. It sends about 460 bytes a second where 400 are allowed, in 12 of 12 replays, as 0.6.1 does. That was not traced.

## Test
`TestAGatewayThatIsStuckFloodsNoLinkAndSaysWhy`.
