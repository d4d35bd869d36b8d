# With the manual's recipe, unbound lost slow answers

Status: fixed.

## Found by
A model testing the clients.

## How it showed
No answer that took over 1.9 s reached the client, such as that for a gateway which had just crashed. While other names were asked for, 9 of 15 queries for a gateway with a round trip of 1 s got SERVFAIL.

## Cause
unbound drops replies older than `discard-timeout`. It also waits over TCP only for its estimate of the round trip until that reaches 400 ms, and quick answers keep the estimate low.

## Fix
The recipe sets `discard-timeout: 10000` and `infra-cache-min-rtt: 400`.

## Cost
Both apply to all of unbound's zones. Builds that lack the first reject the line, and do not need it.

## Test
`TestTheRecipeForUnbound` asks for a slow gateway amid quick ones.
