# A witness that dies with its gateway as a cut begins undoes the retirement

Status: open. It is partly fixed, and a second reader has rejected the argument below as a proof: a center could refuse such a retirement for 40 s after the loss. That is the next fix to try. Release 0.6.1 does not have it, since its witnesses raise no doubts and [hide outages instead](n-retired-in-a-cuts-first-seconds.md).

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

That left a witness whose id is far from the gateway's, since those beside it had not seen the gateway's end. In a storm that took four ninths of 45 gateways, such witnesses undid a retirement 25 s later on 8 seeds of 8.
So a witness now also asks when *its own* run ended. An adjacent one remembers when it last heard it before the verdict, and the same 15 s apply. A save that promises no other also no longer holds a probe that is under way against a neighbor.

## What is left

The doubt stays, and a good retirement is undone, if it came within 40 s of the loss and some witness had saved in the 30 s before that. One of these must hold too:

1. The retirement came within 15 s of the loss.
2. Both gateways beside that witness lost power with it, as inside a district.
3. The witness, or both beside it, restarted once more before it had asked.

The first two cannot be mended. No second reader has checked this proof yet.

- **Run A:** A cut takes over two fifths of the fleet from the center. The gateway runs on beyond it, is retired, and loses power an instant later with all the rest there.
- **Run B:** A storm takes the power of the same gateways at the moment of that cut.

The center's side hears nothing from them in either run. So the runs differ only by what was saved beyond the cut, and in A that may be nothing.
In case 1, the links there turn slow, so no suspicion or verdict is saved in time. In case 2, they lose power one by one from the edges of the district inward, each before it has missed the one outside it.
A must list the gateway, and B must not. The list takes the side that hides no outage, and says `order_unknown`.

Case 3 has no proof. It needs the earlier run's neighbors, and the time of its end, on the disks.

## Tried in vain

Believing any neighbor that the save has passed all 8 seeds. But other neighbors are probed only every 60 to 150 s, so a witness can outlive a cut without saving their loss. By reading, that could hide an outage.

On paper:

- **A center that is cut off waits 40 s before it retires.** That ends the doubt, but a script that retires in a partition would time out.
- **A save from before the loss raises no doubt.** That hides the outage of run A.

## Test

In lab/run/recorded, `TestARetirementOutlastsAWitnessThatDiedWithItsGatewayAsACutBegan` and `TestARetirementAfterAGreatStormOutlastsWitnessesThatWereSeenToDie` each failed on all 8 seeds before.
`TestARunAmongManyBeyondACutIsListed` and `TestARunBeyondACutIsListedThoughNeighborsInTheSiteSawItEnd` have the other side. `TestARetirementJustAfterAGreatStormIsInDoubt` is marked, for cases 1 and 2.

On real agents, the trial's retirement stood in 4 runs of 4 after the first fix.
