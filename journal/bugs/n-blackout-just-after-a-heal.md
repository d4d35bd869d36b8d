# A blackout just after a heal keeps a gateway retired that ran behind the cut

Status: open.

## Found by

Reading, after [the fix of its relatives](n-retirement-stands-for-want-of-a-word.md). No search plays a fault so soon after a heal.

## How it showed

In simulation. A center's side of a cut loses power, retires a gateway that runs beyond the cut, and loses power again. The gateway dies meanwhile. The cut heals, and the whole fleet loses power. The gateway stays retired.

On one seed, that was so with the blackout 2, 10 and 15 s after the heal, and not with 25 or 40 s. Before that fix it was so with 25 s too.

## Cause

A witness waits 20 s, and then for its next audit, to hear whether the retirement's timeline has lasted. After a blackout its sighting is no longer on the live timeline, and it raises no doubt.

## What might fix it

The witness could save that it is waiting, as a fact of the sighting, and list the gateway at its next start. That was not built.

## Test

`TestABlackoutJustAfterAHealHidesNoRun` in lab/run/recorded is marked.
