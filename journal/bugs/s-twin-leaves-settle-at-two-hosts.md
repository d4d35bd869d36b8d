# Two leaves with one id hid their conflict at two hosts of a site

Status: fixed.

## Found by
The search in `internal/lab/judge/lives`.

## How it showed
With two hosts a site, answers about such an id often had no `conflict`.

## Cause
A host ignores a displaced run for 5 s, in case its datagram is a late one. A twin so moved to the site's other host, and neither saw both.

## Fix
A known twin is heeded at once.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestTwoLeavesWithOneIDDoNotSettleAtTwoHostsOfASite`.
