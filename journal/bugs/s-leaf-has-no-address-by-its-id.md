# A leaf had no address if one site saw a NAT

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
Of eight leaves that were alike, three never had an address.

## Cause
Each host judged by the source that it saw, and the first to answer decided.

## Fix
A host says whether it has seen the leaf come from its own address. The leaf then vouches for that at the other site.

## Cost
Such a leaf gets an answer from each site, which is a third more data.

## Tried in vain
Asking both sites would double the questions about every leaf behind NAT.

## Test
`TestALeafHasItsAddressThoughOneSiteSeesANAT`
