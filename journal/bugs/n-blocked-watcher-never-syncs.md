# A watcher that reaches only two neighbors is never synced

Status: fixed.

**Found by** a tester of the fixes to relays, on real agents.

**How it shows.** One of 32 is blocked from all but two neighbors. Its ranges are complete, but after 90 s a watch of the fleet on it has only 25 to 27 up and is `stale`, in 3 runs of 3. 0.4.0 does the same.

**Cause.** By reading: it asks a silent member through a random neighbor, or a member beside that one, and has no direct way to most of those either.

Relays are not nested, so a question for such a helper went directly, and was lost.

**Fix.** Where the helper itself needs a relay, that relay passes the question on.

**Test.** `TestAWatcherWithTwoWaysOutIsSynced`.
