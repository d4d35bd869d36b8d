# With the manual's recipe, unbound shunned an agent that had restarted

Status: fixed.

## Found by
A model testing the clients.

## How it showed
After a stop of 45 s, unbound answered SERVFAIL for 49 s more. After one of 200 s, for all 10 minutes that were watched.

## Cause
Each refused connection doubles unbound's back-off for the zone's only server, and it remembers that for 15 minutes.

## Fix
The recipe sets `infra-host-ttl: 1`.

## Cost
unbound has that setting only for all zones, so it also forgets other servers' round trips after a second.

## Tried in vain
Nothing.

## Test
`TestTheRecipeForUnbound` and `TestTheRecipeForDnsmasq` run the recipes as the manual has them, through a stop of 15 s. CI installs both programs.
