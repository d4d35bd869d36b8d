# A district that got one link back was denied if another was already tied

Status: fixed. 0.6.0 denies it with no other block too.

## Found by
A model checking its record of real agents against the promises.

## How it showed
Of 48, eight were blocked but for one pair. Twelve others were then cut off for 50 s, and got one pair back. From 32 s later, 30 of 175 requests about those were denied, with no mark.

## Cause
The first word that came by the new pair was that of the older tie. [The district vetoes its own ids](n-partly-healed-district-is-denied.md) only if its cut came before the tie's date, and this one came after.

## Fix
If word of a tie begins or resumes at a gateway that was cut off after that tie's date, the tie is widened to the cut, and the gateway vetoes its own id.

A real run then denied none of 194.

One of three simulated fleets still denied a request sent 30.4 s after the link came back. Each lost peer was knocked on every 25 s, so the link was found after 23.6 s, and the proof takes 6 to 8 s more.
A gateway that is cut off now knocks on each every 10 s, or up to 20 s if it has lost more than 24. Those three fleets then denied nobody. Nor did 30 others, with this change or without.

## Cost
As for any district that gets one link back. A gateway that is cut off sends at most 2.4 knocks a second, against 1.9.

## Tried in vain
Nothing.

## Test
`TestADistrictThatGetsOneLinkBackBesideAnotherTieIsNotDenied`. Its three cuts had 23 to 37 denials each.
