# A retirement beyond a cut hides a run unless its maker speaks up

Status: fixed.

## Found by

[The search](../recorder.md#the-searches-of-the-keeper), on seeds 1000466 and 1010090. Reading found two more forms.

## How it showed

In simulation. A center that is cut off retires a gateway that runs beyond the cut. That dies, and stays retired after the heal.

| Form | Who loses power |
|---|---|
| Seed 1010090 | The gateway's side. The center is alone |
| By reading | The gateway's side, and then the center's |
| Seed 1000466 | The center, before the retirement and again within 3 s of it |
| By reading | The gateway's side before its run, and the center's after it |

## Cause

A witness doubted a retirement only on the word of its maker's side, which is on no disk. With no word, the retirement stood. That is the opposite of the manual's rule.

- A center that is alone has a stale watch, and no marked one. So its list never knew of a cut, and it did not say [since when it had not seen the gateway](r001-run-that-no-disk-has.md).
- A power cut of its side erased that word.
- It spoke of [a timeline that had ended](n-retired-between-two-blackouts.md) only if its file of sightings showed that it had run alone. That is saved 3 s after the retirement.
- Nor did it speak if the other side's timeline was one that it had never known.

## Fix

A word now only narrows a doubt, and with none the gateway is listed.

- A witness lists a gateway that it has seen on the live timeline, if the retirement is on one that it cannot date. It first waits 20 s for a word that this timeline lasted, or began later than the sighting. Whoever hears such a retirement shows its own timeline at once, so that the word comes in time.
- Any gateway gives that word for each timeline that its past does not put earlier. The flag for a run alone is gone.
- A center also counts as cut off if it retires with no watch that vouches. The retirement itself says that it was, in one bit. If the word is lost, it counts as naming the start of the timeline.

## Cost

A gateway that died before such a retirement is listed again where nothing shows that. It has `order_unknown`.
Release 0.6.1 takes a retirement with that bit for one of another timeline, and so goes by its age alone.

## Tried in vain

Waiting 20 s without showing the timeline lost a good retirement: after one heal, the two sides kept their own timelines for 22 s.

## Test

`TestACenterThatIsCutOffAloneHidesNoRun` in lab/run/recorded has the four forms, and each failed before.
