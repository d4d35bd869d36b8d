# Fleets and watches that did not settle

## Problem

After its faults, each run of `fernlab chaos` must repair itself, answer, stay as it is, fall idle, and have every watch synced.
On 56ad384, 4 to 20 runs in 100,000 did not. With merges among the shapes it was about 1 in 4,000.

Such rates are too low to steer by, so we counted near misses in a scratch build: attempts that the closing ranges needed, suspects and stale spells
in the idle minute, and idle traffic. Each failure was saved as a script and replayed on other seeds, with the idle minute stretched to an hour where that helped.

## Causes

Each figure is for replays of one script, without and with that change.

| Symptom | Cause | Change | Before; after |
|---|---|---|---|
| A watch is stale | Five tries are lost by chance. On a slow path the list is overdue by then, and the back-off keeps it so | From the third try on, a copy goes directly (56f12e1) | 42; 1 stale spells in 99 idle hours |
| 641 bytes/s | The same on quick links. The false suspect has a range of 2,000 dead ids searched | The copy goes on any path (8c2bf49) | 138; 3 suspects in 7 idle hours |
| A watch is stale long after repair | The rest after refused searches, up to 128 s, outlasts its cause | A member's new run ends it (56f12e1) | Shown in a direct test only |
| Two changes of neighbor | At a round trip of 3 s, an only neighbor misses three tries. The next nine are still on their way when it is abandoned | Tries that are too young to be echoed do not count (f2dc571) | 3; 0 in 60 idle hours |
| A range or a watch is refused for ever | A hole's flanks were asked only after three tries of the rosters. A fleet of two has no two other rosters, and on a slow path those tries take the whole timeout | Flanks are asked after 2 s, or at once with one neighbor (e593f5c) | 89; 1 of 1,000 |
| The one that was left | Junk made a hint of id 0 with no address. Its fingerprint was zero, so no digest showed it | No such fingerprint is zero (bdf1cd1) | 1; 0 of 1,000, which proves little. It has a direct test |
| A range over thousands of dead ids is slow | The roster's ids fill the page, which so advances by 256 of them in a round trip | The living beyond the page are called too (e593f5c) | 3.75; 1.0 attempts of 3 s |
| A lone gateway sends over 400 bytes/s | It knocks through dead relays and tests each. A junk loss of 85%, which only neighbors could correct, gives each candidate 20 tries | Silent relays are dropped (85b31d9, 5528f2e), and the loss fades | 202; 20 with the first, and 5 with both, of 3,000 |
| Three gateways send over 400 bytes/s | An empty range is polled, and its only flank takes 2.7 s. A quick origin asks 150 times meanwhile | No poll where a neighbor looks across the gap (8c2bf49) | 85; 0 of 300 |

## A demand that was wrong

Most failures were closing ranges that needed 3.1 to 5 s, while each attempt got 3 s and began afresh. A range opens, calls, and asks again for what was lost, which is about four round trips.
So no attempt fits from a round trip of 0.8 s on, though P4 allows 10 s and our client gives all of that to one attempt.
An attempt now gets six round trips if that is more than 3 s (34895a0). This loosens the search on slow links, and nothing changes below half a second.

## What failed

None of these was committed.

| Attempt | Result |
|---|---|
| One knock for all lost peers at an address | They are already kept once each. It only spared seeds: 202 to 69 of 3,000 |
| Calling beyond the page only once a second stretch of the roster is planned | No gain, since that comes too late |
| Polling empty ranges at a steady pace, in place of a random one | 85 to 64 of 300: two polls in a minute are already too dear |

## Together

The wide search is `--vary links,pairs,watchers`, with all shapes. The scenarios have 300 gateways.

| Measure | Before | After |
|---|---|---|
| 12,000 runs, with the changes up to 34895a0: unsettled; refused | 4; 53 | 1; 60 |
| The same runs: with a suspect in the idle minute; with a stale watch | 57; 2 | 30; 0 |
| 10,722 fresh runs on 5528f2e: unsettled; with a suspect; with a stale watch | | 0; 14; 0 |
| `weather-scan`, all watching their feeders, 3 seeds: passed; stale spells | 0; 149 | 3; 17 |
| `narrow-scan`, 80 seeds: given up | 14,338 | 14,610 |
| `narrow-scan` with watchers, 41 seeds: given up | 12,121 | 13,625 |
| `slow-survivors`, 8 seeds: given up. With watchers, 11 seeds | 46; 289 | 48; 296 |

`storm` and `slow-radio` did not change. `narrow-scan` was 14 and 6% worse on two sets of seeds and 4% better on a third, and all of that comes from asking flanks sooner or from the later abandoning.
With watchers it was worse on all three sets of seeds, by 20, 6 and 13%, which is probably real.
No one change explains it. On 28 seeds, 9,255 gave up before and 10,636 after, with a standard error of 550. Without the copies it was 10,160,
without the earlier flanks 10,489, and without the ended rest 10,567. The later abandoning was not tried alone.

## What is left

- A lone gateway knocks on each newly lost address every 3 s for a minute. With eight IPv6 addresses that is close to 400 bytes/s, and a junk round trip can move that minute into the one that is measured: 3 of 1,500 replays of that script.
- A fleet on IPv6 in which all watch two ranges and mourn many idles at up to 360 bytes/s, by design.
- An origin on 64 kbit/s that asks only for ranges can lose half of each burst of calls without finding its rate, since few probes leave behind a burst.
- One run of the aimed search changed neighbors after three minutes of quiet, on a link like that of the abandoned neighbor above. It did not recur in 300 replays or 60 idle hours, so it was not traced.
