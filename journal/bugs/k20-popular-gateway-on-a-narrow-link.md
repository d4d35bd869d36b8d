# A popular gateway on a narrow link was refused

Status: fixed. A feeder with 4,000 watchers, which was reported with it, was not run again. The fix was measured in the simulator, and [real processes may still show the bug](n-independent-check-fails.md).

**Found by** the lab's sweeps `popular-on-narrow` and `popular-in-weather`.

**How it showed.** With no fault, lookups of a gateway on 64 kbit/s were refused for 10 s.

**Cause.** A view did not say that a gateway is slow. A radio was as likely a hop or a collector as any, and a crowd reached a narrow gateway before anyone had spared it.

**Fix.** The [marks](../crowds.md) of 5ea13c6, which had been left out for their size. Queries go around the slow, and only its neighbors call a narrow gateway for a lookup.
`popular-on-narrow` then gave up nothing, in one run each at 1,000 and 2,000.

**Cost.** Standing gains two trailing fields, which 0d917d4 skips. They add up to 16 bytes to a Sync where a neighbor is slow.

**Test.** `TestACrowdForAGatewayOnANarrowLinkIsAnsweredInSeconds`, and `overlay/pace_test.go`.
