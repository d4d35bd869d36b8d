# A leaf of two new hosts knew only one

Status: fixed.

## Found by
A model that tried recent fixes on real agents.

## How it showed
About 1 leaf in 70 joined with one host. The other had a lease and got no goodbye, so it found the stopped leaf with `max_age`.

## Cause
A new host's first list may name only itself, and that replaced the other's. Goodbyes went only to listed hosts.

## Fix
A list that lacks a whole site does not drop a host there that answers. A leaf that joins with one site asks again within 25 s. A seed that may have a lease gets a goodbye too.

## Cost
A leaf drops a site's last host only once it has found that silent.

## Tried in vain
Nothing.

## Test
`TestLeavesOfTwoNewHostsKeepBothAndTellBothOfTheirGoodbyes`
