# A whole fleet can mark its answers `partitioned`

Status: open.

## Found by
A model testing the core's fixes on real agents.

## How it showed
- A founder of a fleet of 11 had a mistyped seed, and was taken away. All stayed marked, also after a restart. This came with [keeping a site's mark](r023-site-without-its-fleet-is-unmarked.md): on 0.6.0, growth or a restart cleared it.
- A feeder of a fleet of 30 faded for 1.3 s. For about 3 s, some answers were marked: 9 and 14 of 2,525, against 10 and 10 on 0.6.0.

## Cause
The first has the same datagrams as a site whose only tie to its fleet has died. The second is not traced.

## Fix
None. The first ends after a day, at 17 gateways, or with `expect_gateways`. Undoing its cause would bring back denials with no mark.

## Test
`census/falsemark_test.go` marks both.
