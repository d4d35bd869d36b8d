# Answering for the dead

Routing by kin stands. The rest was last in 8ef3dc8, and [tenure](tenure.md) replaced it.

## Problem

The old headline, 0.2 to 0.7 s, counted lookups of the living only. Once the checker timed every answer, the same core gave 7 to 10 s ([baseline](baseline.md)).
A dead gateway could be denied only by the two living gateways beside it, after their verdicts (2 s), the repair (2 to 4 s) and a hold-down (4 s). In a storm that moves, the
flanks keep dying, so the hold-down never ended: 4,916 requests gave up in `storm-front` at 1,000. The whole crowd for a dead district also ended at those two gateways
([the old remedy](dead-district.md)).

No tuning could help. The verdict alone takes 2 s, so 3 s leaves room for one verdict and a few round trips, and for no repair at all.

## The idea

SKIP+ gives every gateway neighbors at all distances. The far ones outlive a district, and they try it anyway. So they keep its last claims and view as an obituary, and answer for
it. They can be found without going near the dead: they share its leading bits, and a query that climbs by bits reaches them wherever they lie.

## Options

Storm p99 over all answers, in ms, simulated at 1,000 gateways with seed 1101 unless a row says otherwise. These are single runs.

| Option | Result | Verdict |
|---|---|---|
| Flanks and a hold-down (`2d11d63`) | `storm` 7,162, `storm-scattered` 8,893, `one-crash` and `storm-front` 10,000 | Lost |
| Witnesses answer, and flanks inherit up to 192 dead on their evidence (`d278129` on) | About 2,450, 2,680, 2,260 and 2,630 | Kept |
| The flank parks askers, and forecasts when its gap will be mended (`be054fa`) | No figure kept | Removed. Origins that go to the witnesses need no mended gap |
| A wide gap's shield, widened and narrowed ([journal](dead-district.md), last in `68a61b5`) | Needless, as lookups no longer pass the flanks | Removed |
| Leases on absence | Built later, with [figures of their own](leases.md) | Kept, for the gaps that have no witnesses. The first answer still waits for the flanks |
| Rosters at a quorum elsewhere | Not built | A second membership system, with its own repair. A range's [home](ranges.md) takes the useful part, and holds no state |
| A roll call down a tree | Not built | It shortens the hold-down, but still follows the repair, so it cannot beat verdict plus repair: 4 to 6 s |
| An address book at every gateway | Not built | It speeds up only found, which was fast already |

The last three were ruled out by argument alone.

## The rules

- A witness denies the dead gateway once it has [a verdict](failure-detection.md#the-rules) or a goodbye, and waits for no repair. Askers that come sooner are *parked*, and answered the moment that the verdict falls.
- A neighbor far slower than the rest is denied only 12 of its round trips after the verdict, and at most 15 s, since a storm can fill such a link. A witness that the dead gateway did not hold in turn waits 4 s, as a busy gateway answers such callers last.
- Once the verdict is 0.8 s old, a witness with budget to spare also sends each query to the last address, and the origin waits a round trip for that. So a gateway that is back is found at once.
- The claims of the dead yield to those of the living. A witness that has stalled, or hears from a run that it had found dead, drops all its verdicts.
- A *slow survivor* inside a dead district may not reach the flanks within their hold-down. Its far neighbors send word of it along the line, and the flanks then wait for it.

A join is acknowledged once no claim, living or dead, passes over the joiner. On each side:

1. Its adjacent neighbor holds it, and it has been granted its piece or knows that the claims from there stop short.
2. It asks about its own id and the dead beside it, as any origin would. So it meets the witnesses that would deny it, who amend their obituaries and tell their fellows.
3. It waits 900 ms, and hears from that neighbor again. By then the shortened claims have reached the neighbor's witnesses, who would otherwise speak for the old ones if it died.

That wait is most of a calm join's 1.4 s. A denial takes both sides, so one safe side will do after another 1.5 s: the other may face a moving storm.

## What it costs

- **A join takes 1.4 s, where it took 0.2 s.** An obituary can deny a joiner, so the joiner must find and amend those that cover it, and wait until its neighbors' shorter claims are
  with their witnesses. With 1,000 real processes, join p99 in a storm went from 1.3 to 3.3 s.
- **An absent id takes about 290 ms, where it took 190.** It first learns that no kin has heard of it. On paths over 250 ms one copy now goes to the flanks at once.
- **More ways to be wrong.** A model check and directed tests found six, and random storms two more (below).

## What went wrong

- **Reused addresses.** A neighbor was dropped at once if another id echoed at its address. That left no verdict, so no witness. We took the refusals in `storm-random` for the few dead whose neighbors
  had all died. Printing why each witness had dropped them showed otherwise. At 2,000 with seed 1503, dead lookups given up fell from 264 to 1.
- **A timeout taken for a result.** A newcomer in a dead district had its queue filled by its clients, so its search for obituaries sent nothing, timed out, and counted as done. A range then left it out
  (seed 1417). Inquests now always get a query out, and a search with no word of the nearest dead is not done.
- **Verdicts on satellites.** A survivor on 64 kbit/s, under the crowd of a whole district, got no echo out for seconds, and was denied in 3 seeds of 16. The flanks' hold-down used to hide such verdicts.
  A witness now waits twelve more echoes before it denies a neighbor far slower than the rest: no denial in 24 seeds.
- **Calm as a condition.** A gap whose dead left broken claims waited for its flanks to be calm, or else for 16 s. In a moving storm no flank is calm. Asking every witness does on purpose what calm does
  by the way, so such a gap now takes 4 s. That gained less than we hoped: ranges given up fell from 204 to 186 and from 140 to 114 in two storms.
- **A dark gap's deputies** gathered ranges and polled a flank that could not answer. Turning them away to the witnesses, and canvassing at the first retry, cut the give-ups in the first 16 s of `storm` at 60,000 from 341 to 72.

## What is left

- We took the remaining refusals for gateways with no living witness. Most [had some](keepers.md). A gateway that dies while it joins leaves no claims, and its gaps wait for the flanks.
- The small side of a partition loses most of its witnesses, and is no faster than before.
- In bad weather a verdict takes 4.7 s at the median, so `storm-weather` cannot reach 5 s.
- Survivors on satellite links are swamped by the district's crowd, and `slow-survivors` takes 40 s or more to repair.
