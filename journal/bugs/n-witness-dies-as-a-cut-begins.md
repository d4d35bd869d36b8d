# A witness that dies with its gateway as a cut begins undoes the retirement

Status: open. It is partly fixed. Release 0.6.1 does not have it, since its witnesses raise no doubts and [hide outages instead](n-retired-in-a-cuts-first-seconds.md).

## Found by

The independent check, in a random trial on real agents. It failed in 9 runs of 9.

## How it showed

14 of 36 gateways are split off for 25 s, so the center counts as cut off. 3 s in, a gateway and the one beside it crash on the center's side. The gateway is retired 20 s later, which is confirmed.
The neighbor returns, and the gateway is listed again with `order_unknown`. No outage is hidden.

## Cause

Another neighbor crashed beyond the split, and was suspected at first. A trace showed that it raised no doubt about this gateway.

The near one did. It had saved 13 s before the center lost the gateway, and nothing since. That is also the disk of a witness on a cut's large side, which loses power before its second save. So `beforeSecondSave` in `register/unseen.go` held.
It [asked](n-storm-casts-doubt-on-a-retirement.md), and five witnesses answered that they had seen the end. It believed none, since its save had promised no other, and so named nobody as being on its side.

## Fix

It now believes a witness that was adjacent and still answered at that save, if the retirement came over 15 s after the center and that witness had lost the gateway.

Adjacent gateways probe each other every 2 s, and a verdict is saved within 3 s. So if a cut had come between the two, and the asker had lived until the retirement, its disk would have that one's end.
Either the one that answers was on its side, or the asker was dead before the retirement and has nothing to say about it. The 15 s allow 10 s for the verdict, as `SecondSaveWithin` does.

If a poor link delays that verdict further, any save since the cut says that the adjacent one no longer answers, and the doubt stays. A witness that has saved nothing since the cut then drops a doubt that it used to raise if it had happened to save in the 30 s before. That case was not played.

## What is left

The doubt stays, and a good retirement is undone, in these cases:

- The retirement came within those 15 s.
- No adjacent gateway saw the end, as when the witness's id is far from the gateway's.
- A probe to the adjacent one was under way at the save.
- The witness restarted once more before it had asked.

A storm that leaves a center under three fifths of the fleet does the same, since that center cannot tell it from a cut. The search with storms showed that in 2 of 200 runs, with retirements 6 s after the death. It now waits a minute there.

## Tried in vain

Believing any neighbor that the save has passed all 8 seeds. But other neighbors are probed only every 60 to 150 s, so a witness can outlive a cut without saving their loss. By reading, that could hide an outage.

## Test

In lab/run/recorded, `TestARetirementOutlastsAWitnessThatDiedWithItsGatewayAsACutBegan` failed on all 8 seeds before. It still does on one, where a probe was under way, and is marked for that rate.
`TestARunBeyondACutIsListedThoughNeighborsInTheSiteSawItEnd` has the other side. It is weak: it also passes if the witness believes every answer.

On real agents, the trial's retirement stood in 4 runs of 4. The searches then hid no outage on seeds 9100000 to 9100099. Plain seed 9100060 loses a retirement with `order_unknown`, as it did before this fix. That was [a forgotten timeline](n-witness-from-a-forgotten-timeline.md).
