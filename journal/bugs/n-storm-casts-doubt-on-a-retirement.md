# A storm casts doubt on a retirement that follows it within seconds

Status: fixed. It came with [the fix for a cut's first seconds](n-retired-in-a-cuts-first-seconds.md). Release 0.6.1 keeps this retirement, and hides that outage.

## Found by
A tester, a model, with real agents.

## How it showed
There is no partition. 6 of 20 gateways lose power, and 5 s later a gateway and its neighbor do. The gateway is retired 7 s after that, which is confirmed.
The neighbor returns, and the gateway is listed again, with `order_unknown`. No outage is hidden.

## Cause
The storm gave the neighbor several suspects, which is also how a cut begins. So it saved its sightings, and said that the next save was due in 12 s. It lost power before that one could take the doubt back.
Its disk is as after a cut. `beforeNextSave` in `register/unseen.go` then doubts any retirement within 17 s of the sighting: those 12 s, and the timeline's margin of 5 s.

## Fix
The disk cannot tell the two apart, but the fleet can. So the witness asks before it raises a doubt: see `register/ends.go`.

- Its save says which neighbors *still answered*, after the last suspect was first missed. Those were on its side of any cut.
- Each gateway notes, also on its disk, whose goodbye or verdict it has seen.
- If one that still answered saw the gateway's end, the doubt is dropped. That one has held the retirement against its own sighting, which is the better.
- A second cut could take those neighbors away. So the witness saves again as soon as one of them is a suspect.

No time is compared for that but to tell runs apart, so the margin of 5 s does not matter. The answer outlasts a restart of all survivors.

The doubt on the large side of a cut asks too. There any witness counts that heard the gateway after the center had lost it.

A second mistake lay beside it. A witness that had once lost power in an alarm put that alarm's 12 s into all its later saves, for all its neighbors. Each old sighting now has its own.

## Cost
A doubt comes 6 s later, and takes up to 128 small datagrams. While neighbors keep falling silent, a gateway saves up to once a second.
A survivor that runs 0.6.1 does not answer, so beside only such the retirement is still undone.

## Tried in vain
Both tests were played on 12 seeds each.

| The witness | Retirements undone after a storm | Outages hidden after a cut |
|---|---|---|
| Saves at the alarm, and 12 s later | 12 | 0 |
| Does not save at the alarm | 0 | 12 |
| Saves every 2 s for those 12 s | 5 | 0 |
| Saves at the alarm, and asks on its return (today) | 0 | 0 |

On paper:

- **The center says since when it has missed the gateway.** It knows only when the verdict came, and two moments under 5 s apart have no order.
- **The center waits 10 s before it retires.** That needs no alarm at all. But on poor links no fixed wait is enough, and each script that retires at once would wait.
- **The witness estimates at the alarm whether it is on the small side.** Its few far neighbors decide that, and one false estimate among a dead feeder's witnesses undoes the retirement.
- **The witness leaves a token in the fleet's memory at the alarm.** Thousands would spread theirs to all, in the middle of a storm.

## Test
In lab/run/recorded, `TestARetirementSoonAfterAStormOutlastsItsWitnessesReturn` has a second blow after 3, 5 and 10 s, half of the fleet dark, and a rollout before the return.
`TestARunInASiteThatIsCutOffJustAfterAStormIsListed` has the other side, with a cut from 0.5 to 12 s after a storm.
