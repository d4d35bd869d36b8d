# With certificates, a site that is heard one way is denied with no mark

Status: open.

## Found by

A model testing the core on real agents.

## How it showed

A site that was founded apart calls a fleet, and nothing gets back. With a fleet key, the fleet's answers about the site are marked. With certificates they are plain denials.

## Cause

The two have different group keys, so the knock that names the site's ids cannot be read.

## Fix

None.

## Tried in vain

Nothing was built. With datagrams in one direction only, the two share no secret, and the caller knows no public key of the fleet. So the ids could only travel unencrypted, which the manual rules out.
Marking every denial while any signed greeting goes unanswered would let anybody who replays one mark all answers.

## Test

Expected to fail: `TestASiteWithCertificatesThatIsHeardOneWayIsNotDenied` in lab/run/sim.
