# A storm casts doubt on a retirement that follows it within seconds

Status: open. It came with [the fix for a cut's first seconds](n-retired-in-a-cuts-first-seconds.md). Release 0.6.1 keeps this retirement, and hides that outage.

## Found by
A tester, a model, with real agents.

## How it showed
There is no partition. 6 of 20 gateways lose power, and 5 s later a gateway and its neighbor do. The gateway is retired 7 s after that, which is confirmed.
The neighbor returns, and the gateway is listed again, with `order_unknown`. No outage is hidden.

## Cause
The storm gave the neighbor several suspects, which is also how a cut begins. So it saved its sightings, and said that the next save was due in 12 s. It lost power before that one could take the doubt back.
Its disk is as after a cut. `mayHaveOutlasted` in `register/unseen.go` then doubts any retirement within 17 s of the sighting: those 12 s, and the timeline's margin of 5 s.

## Fix
None.

## Tried in vain
Both tests were played on 12 seeds each.

| The witness | Retirements undone after a storm | Outages hidden after a cut |
|---|---|---|
| Saves at the alarm, and 12 s later (today) | 12 | 0 |
| Does not save at the alarm | 0 | 12 |
| Saves every 2 s for those 12 s | 5 | 0 |

The last needs about seven saves for two, and still undoes any retirement that is made as soon as the gateway is dark. It would also hide outages where a save or a sighting is a few seconds late.

On paper: the retiring center could say since when it has missed the gateway. If that is clearly after the alarm, no cut that began with the alarm hid the gateway. Three things stand in the way.

- **The center knows only when the verdict came.** That took 4 to 8 s after a cut, and 11 s after a storm with this second blow. But a verdict may wait 15 s or more on a poor link, so a late one does not show that the gateway was heard late.
- **The margin is too wide.** Even the gateway's true last word is under 5 s after the alarm here, and two moments that close have no order.
- **A second cut within the 12 s raises no second alarm.** The witness's disk and the center's word would be as in this story, with a gateway that ran past its retirement.

## What is left
A safe fix needs a save at each further alarm, a mark on the disk that tells an alarm from a known cut, and the time of the last word from a witness on the center's side. By the margin, it would help only where the second blow comes some 8 s or more after the storm.

With one more victim, half of the test's fleet is dark. The retirement is then undone on 11 seeds even with no save at the alarm. That was not traced: a survivor probably takes itself for cut off.

## Test
`TestARetirementSoonAfterAStormOutlastsItsWitnessesReturn` in lab/run/recorded is marked.
