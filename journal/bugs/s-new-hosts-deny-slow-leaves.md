# Adding many hosts had slow leaves denied

Status: fixed.

## Found by
A model that tested the clients on real agents.

## How it showed
A fleet grew from 2 hosts to 16, with no fault. Of 24 leaves with a keep-alive of 5 minutes, 7 were `not_found`, marked, and listed as dark.

## Cause
Only the best four hosts of a site are asked about a leaf. Both its holders could drop out of those, and neither told anybody.

## Fix
Such a holder sends the leaf its new hosts. It also tells the first of those that the leaf has a lease, until that lapses.

## Cost
Up to three datagrams for each such leaf. One that cannot be called gets `retry` until its next keep-alive, even with `max_age`.

## Tried in vain
Nothing.

## Test
`TestManyNewHostsDenyNoSlowLeaf`.
