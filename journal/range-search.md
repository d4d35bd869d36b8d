# One search for origins, helpers, collectors and keepers

## The problem

In 0.2.0 trouble made gateways send more. On the baseline at 1,000 gateways (10 seeds, one attempt of 10 s), 30,499 requests gave up in `weather-scan`, with nobody dead.
A range was a roll call, a poll, an errand or an inquest, each with its own retries, and a request that restarted threw its progress away.

## The design

A search has a topic, waiters, and a proof whose every part is dated. It asks whoever has not spoken since the last waiter came, and serves each waiter as soon as all is accounted for.
The same code runs for a client, for a neighbor on a poor link (helper), for a crowd (collector), and for the queries that end at an id's kin (keeper).

## Who does a range's work

Figures are at 1,000 gateways unless noted, on one to four seeds. They come from successive builds, so compare within a row.
41a9034 has the last variants behind switches, and d88e0ef the version in which a busy helper declines. The earlier losers were measured but not committed, apart from those named.

| Question | Options | Chosen |
|---|---|---|
| A collector for every range? | Its prototype cost a calm range 100 ms | No. The origin searches, unless members say that they are crowded |
| Who looks up a feeder that is wholly silent? | The origin (b843c6b): 639 gave up in `narrow-scan`. A collector (db739e7): 88. In the storms they tie | A collector. The blind lookups of many origins fill the survivors' links |
| When is a member crowded? | At its whole budget: the load settles just at saturation, and 20% of a hot range gave up. At 0.3: none | 0.3 |
| Does a poor link use a neighbor? | In `weather-scan`, never: storm p99 5.2 s. Unless it declines: 4.4 s. Always, with the origin joining in after three round trips: 4.0 s, and no give-up in 10 seeds | The last |
| Which neighbor? | The quickest echo: often a poor link with a lucky sample, and 12 to 35 of 60 ranges refused between poor radios. The lowest stated cost: at most 6 | The stated cost |
| May a hand-over use word that a collector already has? | `hot-feeder` 1.7 s without, 1.3 s with | Yes: the query says how long its request has run |
| A long page | From the origin alone: about 230 members a second. Shared among neighbors: 1,900 members in 1 s | Shared, while the origin is lightly loaded |
| More patience or quicker retries under loss | No difference in any scenario | Neither |

## What failed

Most of the time went into faults that looked like tuning:

- **A collector starved itself.** Every report woke the search, which then sent one query "whatever the room", ahead of its answers. Its backlog reached 1.4 s, its receipts came late,
  and the ranges went to second collectors. With one such query in eight datagram times, `hot-feeder` went from 8.7 to 1.8 s, together with longer waits for receipts, and `storm-front`'s damaged p99 from 4.1 to 3.2 s.
- **Stamps were rounded down.** Word that was asked for as a round began was then a fraction of a microsecond too old for it. Collectors called everyone twice, and a helper could not accept a whole list.
  We first took the second calls for impatience, and built an estimator of members' delay, which then proved useless.
- **A new round began again at the first member,** so a collector that was short of room never reached the last.
- **Receipts multiplied queries.** Each hop sent a query round a silent next hop up to four times, and each copy asked for receipts again. A busy region drew ever more copies.
  `black-start` at 8,000 ran so slowly that we looked. On the first 80 s at 6,000, 1,778 requests gave up. Rationing the queries along the line, our first guess, left 1,527.
  With copies also asking no receipts downstream it was 12. Only that change is kept (902a628), and it was not measured alone at that size.
- **A wrong answer.** When hand-overs first carried their age, a helper's stamp could be negative, wrap round, and be clamped to "now". `storm-weather` then listed a dead gateway in 3 of 4 runs.
  A report that is dated in the future is now dropped. That build was never released.
- **The link estimator kept 30 of 450 wet gateways throttled,** and one such member stalls its feeder. Its guess of "slow uplink, fast downlink" fitted any weather and could not be refuted.
  That guess now fades while more arrives than it allows for. `weather-scan` went from 416 give-ups in three seeds to none.

## Popular ids

A popular id is *spared*: queries stop at its neighbors, and each calls it once for all that have gathered. Receipts were the trouble there too, since a gatherer cannot give so many.
Sparing from 1.1 times the budget, not 2.25, took `hot-id`'s live p99 from 1.17 to 0.94 s. Overlapping a gatherer's calls gained 16 ms at p95 over a prompt retry, and was left out.

## The limit

A damaged range needs the slowest of up to 64 verdicts, and then a round trip. At 60,000 the verdicts alone take 3.3 s at p99, so a damaged p99 of 3.5 s needs quicker verdicts, not a quicker search.
On 64 kbit/s a verdict takes 5 to 8 s or more, which is what is left of `narrow-scan`.
