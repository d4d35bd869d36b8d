# Founding a fleet

**Problem.** A cold start of 1,000 processes on full cores acknowledged gateways from 5 s, was sorted only at 13 to 18 s, and denied the acknowledged thousands of times in between.
It looked like slow sorting, and the release before had answered it with a longer wait. It was not that. Joining each origin to the gateways that it had found, in the record of one run, gave two separate overlays of 324 and 658 until 8.5 s.

Each gateway had one of three seeds, and each seed had the next. So a seed's own knock was the only link of a third of the fleet. That knock went to a flooded socket. Then it was treated like any other:
skipped at random to spare the seed, and put off once a hub had passed it on. A silent seed delayed founding only among fewer than eight, and only for the one that had it and its neighbors.

Scarce CPU alone did not show it in the simulator. One seed that started 1.5 s late did, in 2 of 4 fleets of 600.

**Options.**

| Option | Why not |
|---|---|
| A longer wait | A part that is exact stays still for as long as the link is missing |
| Flood "somebody still calls a seed" | No news is no evidence on a slow machine, and any gateway could still found |
| Each counts the rounds for which all its neighbors have been at rest | It needs about eight Syncs on every edge, just when CPU is shortest |
| Report rest up a tree | Chosen. It costs a few Syncs for each gateway |

Only the last was built. A gateway's parent is its lowest neighbor, and the views say who its children are, so the tree needs no messages of its own.
The lowest gateway founds the fleet once all have been at rest for as long as a new tenure needs, since a report of unrest may be on its way. All others join it by the usual rule.

- A gateway with no memory of a fleet is not at rest until each seed has answered, or 15 s have passed. One that a hub has passed on is excused, unless it is a seed itself.
- Gateways that remember a fleet found it as before. In a black start they return over minutes, so the fleet is never at rest, and the census marks what a minority denies.
  When the simulator's old disks lacked the fleet's size, `black-start` at 500 had a join p99 of 23 s. With it that is 8.9 s, against 8.4 s on 56ad384.
- No word comes past a stuck gateway, or while newcomers keep arriving. So one whose place has been still for about 21 s founds the fleet anyway. At 24 s, which grows with the round trip, one slow gateway among eight kept them refusing for 40 s. While any gateway in sight lags, each new neighbor starts that wait again.
- Those who wait may meet a fleet that exists. They then find their places again, and tell their fellows to. Without the telling, 5 of 1,000 merges gave a `complete` range that lacked one of them. With it, one did, on slow links throughout.

**Cost.** These are seconds from the start in the simulator, on field links, over four seeds.

| Start | First acknowledged, before | Now | All acknowledged, before | Now |
|---|---|---|---|---|
| 5 gateways | 3.5 to 3.6 | 3.5 to 4.2 | 3.8 | 3.9 to 4.4 |
| 1,000 through three seeds | 5.0 to 5.4 | 7.8 to 8.9 | 7.9 to 10.4 | 8.7 to 10.0 |
| 600, with 30 to a core of a tenth the speed | 5.0 to 5.5 | 24 to 27 | 21 to 26 | 25 to 30 |
| 600 that start one by one over 20 s | 6 to 14 | 23 to 24 | 25 | 25 |

When 260 join 40 at once, the last takes 9.0 s on average, against 8.7 s. Telling the adjacent joiners of each acknowledgement did not win that back (9.2 s).

**Wrong guesses.**

- "A gateway that holds a link is not at rest" is right, but no fleet whose members all had three seeds came to rest: each answer of a seed is a link, and the knocks went on. Now only the awaited seeds are called until the founding.
- "Start again whenever the first acknowledged neighbor was not a founder's" also caught the inner members of an ordinary crowd, and took their mean to 10.3 s.

**Left open.** Two gateways that know only each other, and whom no datagram of the fleet reaches, see just what a cold start of two sees. They found a fleet, and no protocol could tell.

## Thousands behind three seeds

**Problem.** When 4,000 started through the same three seeds, the seeds dropped every knock of a handful, which others had found all the same. Those had "reached none of their seeds", and held everybody for 45 s.
Their word was renewed to every neighbor, and each of the competing sources of the mark that followed was flooded too.

**Change.** Such a gateway already lends its seeds to its neighbors. One that a seed has answered now says so, in place of a knock, and the lender takes that for the seed's answer. Another source of the same turn is no longer passed on at once.

| 4,000 on field links, one seed of luck | All acknowledged | At rest | Datagrams of Syncs for each gateway |
|---|---|---|---|
| Before | 47 s | 57 s | 2,771 |
| After | 25 s | 31 s | 777 |

**Not built.** "A newcomer that anybody calls must have been heard by a seed." Its site may remember its address from before it lost its disk, and would then found a fleet with no mark.
