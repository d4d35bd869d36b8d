# Every gateway keeps the fleet's ids

## The problem

A range was complete once claims along the line covered it, and the line is what a storm breaks. On the baseline at 1,000 gateways (10 seeds), damaged p99 was 10 s in `reclosers` and `partition`,
and 52,367 requests gave up in `black-start`. [Tenure](tenure.md) answers for one id in about 2.5 s, but a range needs to know which ids to ask about.

## Options

| Option | Built | Outcome |
|---|---|---|
| Claims along the line | In 8ef3dc8 | The figures above |
| The flanks' tenure alone | As the fallback, for holes of over 384 ids | It is right, but waits for the flanks to meet, and a moving front keeps changing them |
| The dead's last views, kept by their neighbors | No, reasoned only | It needs no gossip. But nobody has those views after a black start, and a view can lack the newest joiner, which would be a denial |
| Rosters in shards, each kept by the kin of its prefix | No, reasoned only | It saves memory, but adds a lookup to each range and a second thing to repair. The whole list is 480 kB at 60,000 |
| **A whole roster at each gateway** | e97894e | No give-up in `black-start`; damaged p99 of 3 to 4 s in the storms, and 4.6 s in `partition` |

Only the winner and its fallback were built, so the rivals have no figures.

The roster holds ids alone. It never says that a gateway runs, nor where: each listed member still gives its own word, and each missing one is denied by tenure.
An id too many costs a lookup. An id too few could hide a gateway, so all the care goes into that side.

## Keeping it whole

- An id's first join waits until gossip has had time to reach everyone. That is the cost: about 4.6 s at 1,000 gateways, against 1.4 s. A return does not wait.
- A stored roster is never trusted until it has caught up with a trusted one. So an old or torn file costs only time.
- A hole is closed by the rosters of two other gateways, never by the origin's own.

The set is cut into pieces by content, and equal pieces are shared in memory. Without that, 60,000 simulated rosters would need 29 GB.

## What failed

- At first any trusted roster could speak. Gateways that had been deaf for a few seconds then vouched for a list that lacked a newcomer: 14 denials in 2,500 runs of the search.
  A roster now speaks only while its gateway holds tenure and no neighbor's digest differs, which left about 1 in 4,000.
- The model check found two more. After a blackout, one gateway's disk can hold an id that all the trusted rosters lack. And the wait for gossip could run out although those who had heard the news had died.
- A joiner first waited for the slowest of its neighbors' rosters. Join p99 was 13.6 s in `rejoin`. One trusted roster's word is enough, and the model agrees.

## A wrong guess

We expected the roster to open a range by calling all its members at once. It has no addresses, so that would be a lookup for each.
A range instead looks up two members, whose views name the rest, and uses the roster only for those whom nobody names.
