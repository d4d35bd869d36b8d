# The crowd that asks for a dead district

This mechanism was last in `68a61b5`. [Witnesses](answering-for-the-dead.md) made it needless.

## Problem

When a district dies, a fifth of all lookups are for ids inside it, and each client retries for 10 s. They all route toward two flanks. A flank's
[shield](hot-ids.md) reaches those who know the flank. But most origins are far away and know only somebody near it, so the few dozen gateways beside each flank
take the whole crowd, and they are the ones that have to do the repair.

On field links that cost shed queries and ranges that gave up. On 128 kbit/s radios it broke P4 at 60,000, and repair took 39 s at 24,000.

## Options

All figures are simulated, one run each. The radio rows are `slow-radio` at 24,000 with seed 701. The field rows are `storm` at 60,000 with seed 921.

| Variant | Radio: exact | Radio: live lookups given up | Field: storm p99 | Field: ranges given up | Field: ranges complete |
|---|---|---|---|---|---|
| Before (`de585b6`) | 39.0 s | 1,019 | 528 ms | 541 | 13.3 s |
| A swamped gateway's neighbors pass the gap's shield on (`84da4aa`) | 18.7 s | 5,065 | 615 ms | 348 | 13.1 s |
| And a gatherer narrows a stale shield, sending the freed queries past all shields (`c2763f2`) | never | not noted | 445 ms | 348 | 13.1 s |
| The same, with the freed queries gathered again | 20.1 s | 4,097 | | | |
| And only a shield whose queries vary is widened | 21.8 s | 2,743 | 644 ms | 348 | 13.1 s |
| And others' polls are gathered at a subject's deputies (`3200dd4`) | 22.6 s | 2,111 | 544 ms | 400 | 11.0 s |
| And a freed query goes straight on unless another shield covers it (`81d2a96`, kept) | | | 569 ms | 399 | 11.0 s |

On seed 922 the last row against the first gave a storm p99 of 638 against 747 ms, 408 against 804 ranges given up, and ranges complete in 13.9 against 13.0 s. So
widening halves the radios' repair and lets fewer ranges give up. Its effect on storm p99 and on the last refused range is within the noise between runs.

Not built: telling the whole fleet of a wide gap, down a tree. It would stop the crowd at its origins, but 60,000 gateways would then hold a stale shield when the district returned.

## Wrong guesses

- **Widening any gap's shield.** A popular id on a radio is often doubted by its flanks, who then shield the gap in which it lies. Spreading that parked the lookups for a
  living gateway. A dead district shows itself by queries for many different ids, so only those widen a shield.
- **Sending freed queries straight on.** It gave the best storm p99, and we nearly kept it. Counting what reached the flank showed 200 such queries a second. A flooded flank is doubted,
  the gateway behind it issues a shield, that shield is narrowed, and its whole crowd is freed onto the flank again. The 445 ms was luck as well: in that run the hottest id of the district was
  acknowledged 2.6 s later, so fewer of its lookups counted.
- **That the P4 violations were all beside the flanks.** Sorting them by target showed the fleet's most popular id, far from the storm.

## What is left

- At 60,000 on radios, P4 is broken by 30 refused requests, where it was 485. The repair is no faster there: 54 s, against 50 s. The most popular id draws 1,600 lookups a
  second from a link that carries about 160 datagrams. Its deputies are radios too, so each tier waits a second between polls, the median is 1.9 s, and the tail passes a request's 3 s.
- On radios more lookups give up than before, nearly all for the one or two most popular ids in the 10 s after the load begins or the district returns.
- On field links, storm p99 in a district storm is set by the return and not by the loss. If one of the two hottest ids was in the district, it comes back to a backlog of some 10 s of its
  crowd. For under 3 s about half of its new lookups take over 450 ms. That id made up three quarters of all the lookups that slow.
