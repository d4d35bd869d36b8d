# With certificates, a site that is heard one way is denied with no mark

Status: fixed.

## Found by

A model testing the core on real agents.

## How it showed

A site that was founded apart calls a fleet, and nothing gets back. With a fleet key, the fleet's answers about the site are marked. With certificates they are plain denials.

## Cause

The two have different group keys, so the knock that names the site's ids cannot be read.

## Fix

From the second knock on a silent seed, a signed *hail* repeats the knock's word outside the group key. The seed checks the certificate, and takes the word as it would from the knock.
The ids are sealed with a key that follows from the root certificate, which is all that the two share. A replay marks only the ids that it names, as a replayed knock does.

## Cost

A certificate and about 200 bytes with each such knock, at most every 16 s after the first few. A tester measured nearly four times the traffic to a dark seed.
In a simulated idle fleet of 40, a gateway sent 116 bytes a second, 131 with a seed that had never answered, and 146 with hails, or 263 with a long chain. That is far within P5. Knocks grow rarer beyond 100 gateways, so by arithmetic hails add 1.5 or 13 bytes a second among the 1,000 of the manual's table. A seed of 0.6.0 ignores hails, and a site of 0.6.0 sends none.

## Test

`TestASiteWithCertificatesThatIsHeardOneWayIsNotDenied` in lab/run/sim, with short and long chains.
