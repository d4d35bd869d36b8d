# Decisions that no clock orders

## The problem

If each side of a cut loses power, nothing but dates orders their decisions about one gateway. 0.6.1 went by those, so [wrong clocks could hide an outage](bugs/n-crossing-after-two-power-cuts.md). The manual gave three rules.

The new rule is that the later stands, and that a doubt lists the gateway. The hard part is to tell a doubt from the ordinary case: a retirement that was made *knowing* of an undoing, with a blackout between them.
Any gateway that was off meanwhile brings that undoing back, with no age, and on another timeline. If that were a doubt, every blackout would undo good retirements. [An earlier try](returns.md) failed so.

## Options

| Option | Result |
|---|---|
| A hash of the undoings that the maker knew, in the note | Not built. 0.6.1 admits no longer note, so a mixed fleet would never agree |
| The same in a new topic | Not built. It needs its own files, and its own way across gateways of 0.6.1 |
| The timelines' `Past` | Not built. Its ends are only the last saved sightings, which can be hours early |
| The count at which the maker's timeline began | Not built. Two undoings of the same retirement have the same count |
| Each undoing sets three of fifteen idle bits of the version, and later versions keep them | Chosen |

The bits are a Bloom filter of a decision's ancestors. A retirement that lacks one has surely crossed that undoing, so no ordinary case is ever doubted. 0.6.1 keeps them by adding one.
The filter errs the other way: [a crossing can pass for a succession](bugs/n-marks-agree-by-chance.md), and then the dates decide, as in 0.6.1. At first an undoing drew among all fifteen bits. By arithmetic that erred in 3% of cases after one earlier undoing, and 10% after two. Drawing among those still free gives 0.5% and 1.3%, and uses them up after five.
So entries now also name their last undoings, in a field that 0.6.1 drops, and the bits matter only beside that release.
Returns set no bits, since all their witnesses must write one version.

Whoever does know the order writes it down, by giving the later decision the other's bits. It steps two further than one who doubts, so knowledge wins.

That made `Overruling` needless, which added a thousand to the version at an agent that had not caught up.

## What it costs

A retirement that is truly later is listed again where no clock shows that: within 5 s of a crossing undoing, or after two power cuts. The case `a_retirement` of `TestTheLaterDecisionStandsIfEachSideOfACutLosesPower` had demanded otherwise.
