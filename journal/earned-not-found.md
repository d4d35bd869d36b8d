# Earned not-found, and joins

This design was last in 8ef3dc8. [Tenure](tenure.md) replaced it.

## Problem

Two gateways can agree that they are adjacent while an acknowledged one lies between. Not-found must not rest on that agreement. Yet a join should be
acknowledged in a second, and thousands into one gap must not queue.

## Options

1. **Hold-down only.** Simple, but every join and every goodbye would blank its gap for 4 s, and a rollout makes one every 1.2 s.
2. **The joiner copies its neighbors' claims.** We worked this through and found a wrong answer. With three joiners in one gap, the outer two can copy
   claims from each other across the middle one after it was acknowledged.
3. **Claims as tokens.** Rightward claims tile the line and so do leftward ones. A piece is given, never copied. Chosen.

Copying is allowed in one case: from a gap that was once vouched by both ends, to replace the token that a restart or a stall destroyed. That is why a rollout's
restarts are acknowledged in about 0.2 s. One stale token cannot cause a wrong answer, as not-found needs both.

A claim is split among all neighbors inside it at once, so a mass join is a tree and not a chain. At first a grant counted only between
neighbors. In a mass join the two have often displaced each other by the time it arrives, so tokens were lost, and the hold-down had to mend the gaps: when a district of 200 came
back, the last join took 8.3 s. Now a grant is bound to the receiver's boot number and counts from anyone, and that takes 2.0 to 2.5 s. A gateway that forgets its claims draws a
new boot number, so no grant can be used twice.

Grants still rode on Syncs, last in line, and a displaced neighbor got one try. When 12,000 came back, one lost grant left 1,716 waiting for the hold-down.
Now a grant is sent first and repeated until it is confirmed. At 60,000, seed 301, the median join went from 2.7 s to 1.1 s and the last from 10.2 s to 3.8 s.
The first version of that was too quick: a grant overtook the echo that made its sender a neighbor, and a lone gateway drops its claims.

## The rules

No two rightward claims overlap, nor two leftward ones. An id is absent if a claim from each side passes over it. One would do if all state were
sound, but junk is ordinary input here. Past the last gateway of the line there is only one, and it must be a living gateway's: the chaos search twice found a joiner there denied for one lost notice.

| When | A claim |
|---|---|
| A neighbor appears inside it | Is cut there, and the far piece is *granted* to that neighbor. Pieces can be cut again at once, so joins into one gap do not queue |
| The gateway at its bound says goodbye | Takes over that one's claim |
| Up to 192 in a row die beyond it | *Inherits* theirs on evidence: a verdict on each, and their claims unbroken up to a living gateway |
| There is no such evidence, as after a wider storm | Is made anew once the gap has been [watched](vigils.md) for the *hold-down*: 4 s, or 40 rounds or 12 round trips if longer. That is the time for a survivor inside the gap to be heard |
| Nobody near is acknowledged, as in a cold start | Is made once both ends have been locally stable for that long |
| Its owner restarts | Comes back from the other end of the gap, or from the owner's obituary |
| Its owner stalls for 2 s, or has no neighbor left | Is forgotten |

## The hold-down

It must outlast a survivor. On field links a survivor needs up to 2 s to probe, 0.4 s to suspect, 2 s for its verdicts and about 1 s to walk to a flank. A flank
is calm 3 s after the storm at the soonest. 4 s leaves about 1.5 s of margin. 3 s would meet the 12 s target for ranges with room to spare, and leave almost none, so it stays.

At first any doubt restarted it, even a view sent again after a loss, and ranges were complete 13 to 16 s after a storm at 1,000. Now only what could change the stable
set does, and a silent hint only if it lies inside the gap: 10.9 to 12.2 s.

Filling a suspect's place early moved both sides. A flank can now be calm 2.2 s after the storm, and a survivor no longer waits for its verdicts. In 150 idle fleets of 300,
each with one survivor among 60 to 160 dead, it reached a flank in a median of 2.1 s and at worst 6.0 s, against 3.8 s and 6.8 s before. In one run of each the flanks were calm
before it came: the hold-down then had 2.5 s to spare, and before it was 0.2 s short. With so long a tail it stays at 4 s.

## Smaller decisions

- A lone gateway is never acknowledged. Otherwise a first seed that restarts empty would be "acknowledged" while the fleet denies it.
- A gateway proves even its own address over the network, since it can change unannounced. The chaos search later caught the one shortcut we had taken there: a gathered
  range used the last waiter's address for all, and junk in that queue reached a client.
