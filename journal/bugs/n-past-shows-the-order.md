# A retirement was set aside for want of an order that the timelines showed

Status: fixed.

## Found by
[The search](../recorder.md#the-searches-of-the-keeper), on seed 611608.

## How it showed
In simulation. In a cut, a retired gateway runs on one side and dies. The other side has lost power before that, and retires it two minutes after the death. The first side then loses power too. After the heal the gateway is listed, with `order_unknown`.

## Cause
The return and the retirement lie on two timelines, and the second blackout has taken the return's age. The manual allows a listing then, but the search's model did so only for an operator's undoing.

## Fix
A timeline names the last known moment of each before it. It began after those, so its own reading gives each decision a lower bound on them. Where that is surely after the other entry, the later stands. The model is as it was.

## Cost
None. It helps only while that timeline is the gateway's present one, so not after two blackouts of the same side. There the model may still fail a run that the manual allows.

## Test
`TestARetirementLongAfterAnUndoingStandsThoughEachSideLosesPower` in lab/run/recorded.
