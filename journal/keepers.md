# Keeping obituaries alive

This design was last in 8ef3dc8. [Tenure](tenure.md) and [the roster](roster.md) replaced it, and *keeper* now means another thing.

## Problem

Ranges over a dead district gave up, and we had put that down to "a few in a hundred have no living witness". The static model says 0.02%. We had never traced one.
Printing who removed each such gateway, and when that one died, showed two other causes.

1. **The witnesses lived, and the query missed them.** A query by bits ends at the best living kin. If two dead kin lie between that one and the subject, it was no neighbor. We then asked the next three best,
   which mostly lay on the same side, and were cut off alike. In the traced case all six witnesses were on the other side.
2. **The witnesses died later.** A front that starts near one end of the line moves toward the only side that has witnesses. One gateway had six at its death, and 6 s later only one, which had never heard its claims.
   Its feeder then had no answer until the storm stopped, 30 s on.

## Options

`storm-front` at 6,000 gateways, seed 3202, the first 36 s. Single runs.

| Option | Requests given up | Verdict |
|---|---|---|
| Ask the best kin on the other side (`f644d83`) | 187 | Kept: it mends the first cause. Damaged feeders in `storm` at 12,000 went from 10 s to 8.1 s |
| Entrust each obituary to the three best living kin, who adopt it if they would be its subject's neighbors | 183 | Failed. The witnesses that are about to die stand in the way, so nobody would be |
| The same, but they always adopt it, and use it only once they would be | 17 | Kept |
| The flank that stands still claims the stretch behind the front | Not built | A denial needs a claim from each side, and the moving side has no flank: each dies before it learns that it is one. Two fronts leave no flank at all |
| Count a view's nearest neighbors as claims | Not built | Views are not amended for joiners as claims are |

## Hidden copies

We then ran the plots with 60 seeds, not 2. Those in which returners displace the witnesses, a new id joins among the dead and a second storm follows denied the joiner in 5 runs of 120,
against 1 before keepers. A displaced holder had kept a copy that no joiner could find, and keepers then carried that copy to where queries end. Four changes took it to 0 of 240:

- Keepers send the obituary at once to better kin that start, and a superseded holder drops its copy.
- A joiner's query that ends at kin with no obituary goes on to the next best, and the joiner waits half a hedge for them. It had taken the first "unknown" for the answer.
- In a proof, a dead gateway's claim yields to that of another dead gateway inside it.
- We had taken whoever was in the last view for a holder. A returner at its old address is in that view, and holds nothing.

## The rules

- After a verdict, a goodbye, an adoption or a neighbor's start, a gateway looks through its obituaries three times, a second apart. It sends one to those of the three best kin who lack it, if it is one of the three itself or none of them has it.
- Keepers are each other's top neighbors, so the death of one is a verdict at the others, and they look again.
- A joiner's notice goes to the last view, the keepers and the best kin. Whoever amends a claim passes the notice to the keepers that it knows. A copy never lengthens a claim.
- An obituary is dropped by a keeper that sees its subject in a view, and by any holder that is neither among the best kin nor would be its neighbor.
- A run that dies before it has claims leaves those of the run before, cut at whoever is in its last view.

## What it does not mend

A gateway that had no witness from the first instant, as on the small side of a partition, still waits for the flanks. Its best kin could try its address, but with no known round trip
that verdict needs 4.5 s after the presumption, which is no sooner than the hold-down.

## Flaps

A witness that heard again from a run it had found dead dropped all its obituaries, since it might have been cut off from word of joiners. With 46 gateways on a flapping backhaul
that was most witnesses and keepers, at every flap. If the gateway is back within 6 s of its verdict, the verdicts of the same moment are now suspended for 2 s, and the rest stand.
`storm-random` at 2,000, seed 3403, went from 6.4 s and 137 requests given up to 2.5 s and none.
