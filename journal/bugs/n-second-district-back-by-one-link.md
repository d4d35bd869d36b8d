# A district that got one link back was denied if another was already tied

Status: open. The lasting denials are fixed, but one can still come just after the 30 s. 0.6.0 denies it with no other block too.

## Found by
A model checking its record of real agents against the promises.

## How it showed
Of 48, eight were blocked but for one pair. Twelve others were then cut off for 50 s, and got one pair back. From 32 s later, 30 of 175 requests about those were denied, with no mark.

## Cause
The first word that came by the new pair was that of the older tie. [The district vetoes its own ids](n-partly-healed-district-is-denied.md) only if its cut came before the tie's date, and this one came after.

## Fix
If word of a tie begins or resumes at a gateway that was cut off after that tie's date, the tie is widened to the cut, and the gateway vetoes its own id.

A real run then denied none of 194.

## What is left
After other changes to the core, one of three simulated fleets denied one request, sent 30.4 s after the link came back. There was no time to mend that. A first trace suggests that the link was found only after 22 s, and that the proof took 6 to 8 s more.

## Cost
As for any district that gets one link back.

## Tried in vain
Nothing.

## Test
`TestADistrictThatGetsOneLinkBackBesideAnotherTieIsNotDenied`. Its three cuts had 23 to 37 denials each. It is marked for requests of the 31st second only.
