# A large site that gave up its seed can lose its mark

Status: fixed.

## Found by
A model testing the core's fixes on real agents.

## How it showed
A site of 24 had [founded a fleet without its seed](n-no-founding-while-all-seeds-are-dead.md). 22 or 23 lost the mark and denied the real fleet, once the gateway with that seed was off for 25 s. They also did if one of its neighbors had `expect_gateways`, or ran 0.4.0. Release 0.4.0 never marked them.

## Cause
The word lapsed 15 s after its source's last, and the others then counted their fleet. The source took any acknowledged neighbor that did not repeat the word for the real fleet. A neighbor of 0.4.0 also founds a fleet without waiting, and the source then never gave its seeds up.

## Fix
The word now holds until it is taken back. It has a turn and its source's id, and all keep the latest, those with `expect_gateways` too.

- The source takes it back once a seed answers, also after a restart with other seeds. Any other that has still reached none raises it again, within the 15 s for which the mark lingers.
- A gateway that has itself counted its fleet, and reaches most of that, ends it for good. So a stray word marks a newcomer to a whole fleet for 15 s, not for a day.
- A fleet of 0.4.0 says nothing. There, an acknowledged neighbor without the word ends it, together with the roster's sign of many new ids.
- A newcomer whose fellows found a fleet without waiting gives its seeds up at once.

## Cost
If the source is retired, and the site is the whole fleet, the mark stays for a day, or until `expect_gateways` is set. Standing has up to 25 more bytes while the word holds, but the probes every 3.75 s are gone.
The word is not saved. If the whole site restarts while the source is off, and all have seeds that answer, no evidence is left, which is [K4](k04-fleets-whose-only-tie-is-blocked.md).

## Tried in vain
Nothing.

## Test
`census/adrift_test.go`, and `TestAFleetThatKnowsNothingOfTheWordEndsItByItsIDs` in tenure.
