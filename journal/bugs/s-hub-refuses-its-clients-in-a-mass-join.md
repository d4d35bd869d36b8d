# A hub refused its own clients while thousands joined through it

Status: fixed.

## Found by
A model that played `rejoin` with 60,000 gateways and certificates on real machines.

## How it showed
In one run the three hubs were the origins of 33 of 41 violations. In the next, nearly every request at one hub gave up from the 60th second on, even after the last newcomer had started.

## Cause
A newcomer has no group key, so its first knock is never answered. It then had helpers look for each seed, and did not take that back when the seed answered.
The hub answered those helpers before its callers. So more callers went unanswered, and had more helpers look, and relay.
In the simulator, at 67 newcomers a second, a hub got 320 datagrams a second at first and 1,241 after 20 s, which filled its link. Its handouts of the key also went before its own queries.

## Fix
Each row adds to the one above, and is one simulated run with certificates and three hubs. Other work landed between the rows.

| Change | Newcomers a second | Datagrams a second at a hub | Its lookups, p99 |
|---|---|---|---|
| A seed's answer ends the search for it | 67 | 310, steady | 0.54 s |
| | 100 | 1,133 after 20 s | 3.0 s |
| A busy seed in a large fleet does not answer such helpers | 100 | 530, steady | 7.2 s |
| Handouts take turns with queries while callers are served | 100 | 570 | 0.79 s |
| | 150 | 1,470, which fills its link | 4.6 s |

## Cost
A caller that is blocked from a busy seed must ask its helpers again. At 100 newcomers a second, the slowest 1% of joins took 9.2 s in place of 6.8.
Each newcomer still gets the key and referrals from every seed, so 67 a second take four fifths of a hub's budget.
A hub that had collapsed passed its callers on, which is cheaper for the fleet. Now each newcomer sets out from all three hubs, and the simulated join has a third more changes of neighbors. On real machines those rose from 1.27 to 1.92 million, beside other changes. To follow only the first seed's referrals was not tried, as a joiner may be the only tie between two fleets.

## Tried in vain
Ignoring helpers only while over 48 callers wait. Those are passed on in batches, so that held only now and then.

## Test
`TestHubsServeTheirClientsWhileACrowdJoinsThroughThem`, where 13 of 32 lookups ran out of time before, and `TestANewcomerHasNobodyLookForASeedThatHasAnswered`. No test fails without the second change alone. On real machines, 5 of the hubs' requests gave up where 49 had, all in one stretch at one hub, which was not traced.
