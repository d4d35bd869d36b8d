# Why repair converges

The published proof for SKIP+ assumes synchronous rounds, no loss, no dead ids and no limit on messages. None of that holds
here, so it does not carry over. This is the argument for [the rules of repair](repair-rules.md#the-rules), and marks each step
as **proved**, **model-checked**, **measured** or **assumed**. The proofs are by argument, and are [checked by machine](#what-checks-it) for small fleets.

Steps 2 to 5 are about `overlay.Rule`, a pure function of a gateway's neighbors and their views. They hold for any order of its steps. So the tactics
around it, such as trying the likely dead last, are free to put a step off, as long as they leave none out.

## Assumptions

- Faults have stopped. Two live gateways can reach each other both ways or not at all.
- A datagram that is sent again and again gets through in the end. A live gateway does not miss all the tries of a verdict
  more than finitely often; if it does, it becomes a lost peer and is knocked on.
- A random nonce is not guessed, and two different views do not share a digest.
- Ids are distinct. Twins first settle on one.

Say that u *links* to v if u holds, as a neighbor, held candidate, lost peer or seed, an address at which v answers.

## 1. Junk drains: proved, and measured

Every 8 s or so an audit derives again all that can be derived (the tables' order, bits, digests, the selection, the gate's counts) and pulls each
timer back into its range. Estimates that deadlines depend on are checked on every call. Queues, searches and word of spared ids expire.
Stored counters and boot numbers yield to a fresh echo. Each neighbor is probed within 90 s at 1,000 gateways and 190 s in the largest fleets, and every Sync carries a
digest, so a wrong copy of a view is replaced. After that, the only state that matters is which pointers are held.

While no damage shows, the bits of hints take turns, and are all checked in four audits.

That no variable was overlooked is measured. The chaos search overwrites them with junk, and swaps and doubles entries of tables. A package's test fails
when it gains a field that is neither overwritten nor listed there with a reason, such as settings and clients' requests. Pointers are planted instead.

A wrong belief about the link's rate only slows repair, as it never falls below 32 kbit/s. It rises when traffic passes without a lag,
and a little at each audit. A neighbor that is wrongly presumed dead is still probed, and its echo restores it.

## 2. Connectivity is kept: proved, with one exception

A link from u to w is removed in only three ways.

1. Somebody else answered at its address, and u holds that gateway instead. It is the same link.
2. u handed it to a neighbor x strictly between u and w, and x confirmed, for a nonce issued for that hand-off, that it holds w.
   The link is replaced by u–x and x–w, both strictly shorter in id distance. Those may be handed off at the same moment, but
   only for shorter ones again, so by induction on length u and w stay connected.
3. It stayed silent and went to the lost set, where it is still a link. A hub that is known to have passed u on goes there early, and is
   knocked on as seldom as a seed.

The exception is the cap on pointers. Beyond 48, lost addresses go to a reserve that is knocked on in turn. If a live address misses all
its tries while the gateway has about 1,900 other pointers, it can be forgotten. No gateway with bounded memory can avoid that.

## 3. The line forms: proved

A held candidate is either wanted, and is then challenged, or has a neighbor strictly between, and is then handed off. Each hand-off
shortens it, so it comes to rest as a neighbor, or is found dead. Dead pointers never become neighbors or enter views again, since
that takes an echo. So after a time all neighbors are live, and from then on a gateway's nearest neighbor on each side can only come
nearer. That cannot go on for ever.

Suppose that no stable set changes any more. Then every edge is mutual: u keeps sending Syncs to a neighbor that does not hold
it, and the referrals that come back would displace that neighbor. So nearest neighbors form disjoint sorted chains. Take the
shortest edge u–v between two chains. Somebody known to u or v lies between them, or they would be one chain. Look at the highest
level that has any such gateway w, up to the one that selects the edge. Those between cannot show both values of the next bit there,
so u and v both select w from each other's views. Then u–w or w–v is a shorter edge between two chains, which is a
contradiction. So each connected part is one chain: the sorted line.

## 4. The levels form: proved

Suppose that every gateway holds its nearest fellow on each side at level i: the nearest with the same first i bits. Let w be u's k-th
fellow on one side, and a true neighbor of u at that level. If k = 1, u holds it. Otherwise u holds the (k−1)-th, by induction on k, whose
view holds w. A true neighbor is selected from any set that contains it, so u challenges w and keeps it. u's true neighbors at level i
include its nearest fellows at level i+1, which completes the induction. With all true neighbors present, the rule selects no other, and the
rest are handed off and drain as in step 3.

## 5. It stays: proved

In exact SKIP+ the views hold only true gateways, so the rule selects the same set. No candidate arises, except for a moment when a knock is
answered. A living neighbor that misses seven tries in a row, or three along with another neighbor, has its place filled until it answers.

## 6. The time: measured

Steps 3 and 4 give no useful bound: taken literally they allow time linear in n. Repair is much faster, because views and referrals make
a search take a logarithmic number of steps and all levels form at once. That it stays within log² n is measured, not proved:
see repair time against size (`fernlab scaling`).

One term cannot be avoided under a budget. A gateway that alone holds d pointers must send them, and one that alone is known by d
others must receive from each. At 1 Mbit/s that is about 1,400 callers a second.

## 7. A denial is safe: model-checked, under assumptions

This step holds while faults go on. An origin leaves an id out of an answer only on the word of a gateway with tenure for it, or if two trusted rosters both lack it.

| Step | Status |
|---|---|
| A search accounts for an id in no other way | measured: its proof equals a naive version on 100,000 random sets of reports |
| The stretch that a gateway vouches for holds only ids that it would deny one by one | measured, on random tables |
| A gateway within the promises gets no verdict | assumed here, and measured by `fernlab chaos` |
| No gateway with tenure denies one that is acknowledged | model-checked |
| No two trusted rosters lack one | model-checked |

[The model check](model-check.md) has the four assumptions, the bounds, and the runs that still end in a denial.

## Repair times at `ec9144d`

`fernlab scaling --seed 2201 --gateways 125,500,2000,8000`: seconds from a cold start to exact SKIP+, with no load, in one run each.

| Start | 125 | 500 | 2,000 | 8,000 | Most pointers at 2,000 | Published rules at 2,000: rounds, degree, messages in a round |
|---|---|---|---|---|---|---|
| `start-tree` | 1.5 | 2.3 | 3.2 | 5.1 | 322 | 6, 1,999, 3,999,010 |
| `start-line` | 1.7 | 2.4 | 3.4 | 4.6 | 185 | 12, 1,999, 4,000,292 |
| `start-sorted-line` | 1.4 | 1.8 | 2.5 | 3.1 | 59 | 12, 1,999, 3,998,925 |
| `start-zigzag` | 1.5 | 2.0 | 2.6 | 3.1 | 89 | 12, 1,999, 3,998,456 |
| `start-misnamed` | 1.6 | 2.6 | 3.6 | 4.6 | 188 |  |
| `start-in-star` | 1.9 | 3.1 | 5.8 | 13.5 | 549 | 2, 1,999, 11,985,991 |
| `start-out-star` | 1.9 | 4.2 | 6.3 | 10.6 | 1,999 | 1, 1,999, 11,985,991 |
| `start-double-ring` | 1.5 | 2.1 | 2.7 | 3.8 | 107 | 10, 1,999, 1,048,383 |
| `start-clumps` | 1.3 | 2.2 | 4.0 | 6.0 | 167 | 5, 1,999, 3,999,487 |
| `start-two-overlays` | 1.0 | 1.7 | 1.8 | 2.3 | 83 | 6, 1,999, 3,999,217 |
| The log² n bound | 44 | 73 | 109 | 152 | | |
| The hub term, for the stars | 0.0 | 0.1 | 0.3 | 1.2 | | |

The hub term counts only what the hub must send. The in-star is limited by what the hub's link can take in, about 1,400 callers a second, and so grows
nearly in proportion to n. No gateway sent more than 32 datagrams in a round. The published rules are a model with no budget and no loss.

## What checks it

| Check | Command |
|---|---|
| The rule alone: every connected graph of up to 4 gateways, in every order of delivery and with any losses, stays connected, never circles and rests only in SKIP+. Of all graphs of 5, only SKIP+ is at rest. Random orders for 8. In this model copies of views are current | `go test ./internal/protocol/overlay` |
| After junk in all the tactics' state, each pointer is still proved or handed off | `go test ./internal/protocol/contact` |
| Every weakly connected start graph of up to 4 gateways (5 by flag) | `fernlab graphs` |
| Random faults and junk in every variable, then exactness and idle traffic | `fernlab chaos` |
| Awkward start graphs at any size | `fernlab scaling` |
| No acknowledged gateway is denied, among 3 to 5 gateways in every order of events; and one is, without each safeguard | `go test ./internal/lab/judge/model` (`-deep` for the larger searches) |
| The same for real gateways, at the worst moments known | `go test ./internal/lab/run/sim -run NoPlot` (`-plot-seeds`, `-plot-fleet`) |
