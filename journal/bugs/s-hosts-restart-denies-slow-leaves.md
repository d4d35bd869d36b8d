# The hosts' restart denied slow leaves behind NAT

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
Both hosts restarted cleanly. Leaves whose NAT had forgotten them were `not_found`, marked, for up to an hour. With a fleet key their own requests failed too.

## Cause
A host saved only where to call such a leaf, and dropped the request of a run that it did not know.

## Fix
It saves long leases, and answers by them until they lapse, are renewed, or the leaf is retired or revoked. A lease finds its leaf only once the other site has shown the same. Only the machine's steady clock may date a run, so after a reboot they give `retry`. An unknown run's request gets a ring, at which the leaf renews.

## Cost
The file `leases`, with about 250 bytes for each slow leaf. It is written at a clean stop, and every 5 s plus 20 ms a lease while leases change. A crash loses the renewals since.

## Tried in vain
At first the disk's word was enough. A tester then stopped leaves while one host was off, and gave their ids to members. The host came back and found the stopped leaves, with `max_age`.
Fetching the leases from the other site needs no clock, but fails when both restart at once. It was not built.

## Test
`TestHostsThatRestartKeepTheLeasesOfSlowLeaves`, `TestAHostThatReturnsRevivesNoLeafThatHasStoppedMeanwhile`, `TestSavedLeasesShowARunOnlyByASteadyClock`
