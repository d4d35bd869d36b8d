# A storm beside slow hosts fed on itself

## The problem

The first storms at 60,000 on real machines [collapsed](time.md): 8% of all requests gave up, and no table was exact again. No link was blocked, and most machines had time to spare until the storm.
About one machine in fifteen lost a fifth to a half of its CPU to its host.

A build that counted messages showed what filled the rest. Word of holds and ties took 20 to 40% of all datagrams, before the storm too, and keepers refused the dead as "behind a block" for as long as they were dead.
One cause was [ciphertext that was read as messages](bugs/n-ciphertext-read-as-messages.md). With that mended, the simulator still collapsed in the same way: 3,000 gateways, 100 to a core of speed 0.3, and three cores that lose 55 or 70% of their time. `storm-slow-hosts` is that scenario.

## Four causes

| Cause | How we knew | Rule |
|---|---|---|
| Every gateway told every neighbor of each hold and each renewal of a tie. At 60,000 one word is 2 million datagrams, which is 100 core-seconds on the rig | The counts | Beyond the first two hops, each tells six. Syncs carry the word too |
| A word that had waited seconds in a slow machine's socket came out as new, so a hold never ended | Holds still flooded 40 s after the last was begun | A word ages by the lag at both ends. Beyond the longest lag that can be stated, it is not passed on |
| A starved neighbor answers now and then, by any way. Among thousands of such edges, some miss six direct tries and answer three relayed ones, which is the proof of a tie | Proofs came from all over the fleet | Rounds count only while neither end lags |
| A slow machine read its sockets in order, 32 datagrams a turn. Its backlog grew to 20 s, so it answered only tries that had long been given up, and was tried all the more | The age of the oldest datagram in each turn | If a brief turn's first datagram is a second old, the gateway skips to the newest 32 |

## Each change's gain

These are requests that gave up, of 48,400, in one simulated run each.

| Build | Three cores lose 70% | They lose 55% |
|---|---|---|
| Before | 12,810 | 8,742 |
| Six are told | 12,907 | |
| And words age, and lag proves no tie | 10,791 | |
| And any backlog is skipped | 3,411 | |
| Only a stale one is skipped, as chosen | 3,176 | 39 |

Telling fewer gained nothing alone, since false words kept being made and renewed. With the next two rules the floods ended, and nine tenths of the fleet had time to spare again. But the slow machines stayed full for good, and most of what gave up was about their gateways.
`storm-slow-hosts` at 1,500 went from 907, 1,304 and 12 to 1, 28 and 0, on seeds 1 to 3.

The searches for denials found no more than before, and the saved cases denied in 12 replays against 13. The scoreboard's storms, but for `storm-random`, were played too: `fades` gave up 17 against 30, `cuts` 17 against 30, and `mixed-storm` 95 against 91. `cuts` marked 1,572 answers against 1,474.

## Three more, after the next runs

| Rule | Gain |
|---|---|
| A suspect that has said that it lags begins no hold, and shows no wall | Where three cores lose 70%, 2,195 gave up before and 1,866 after, and the flood of holes ended |
| Beyond two hops, six are told of a hole | At 60,000 on real machines, 46,024 gave up before and 12,155 after, in one run each. No flood of holes was left |
| A large fleet [waits longer](time.md#earlier-runs) for its first roster | Not measured by itself |

## The return

When 12,000 returned on 51 machines, those were full for 20 s, and 40 to 50% of what they took in was vetoes. Joiners lagged, so each vouched in advance for any neighbor that was accused, and the others passed that on. One veto cost about 700 datagrams.

| At 60,000, one run each | Vetoes in the return | Joins: median; p99 |
|---|---|---|
| Before | 20 million | 22.2; 28.5 s |
| [Each gateway gets a veto from four others](patches/slow-hosts-four-tellers.patch), chosen by the views | 19 million | 22.1; 29.0 s |
| **A joiner that lags vouches for nobody in advance, and passes no veto on** | 2.5 million | 9.6; 14.7 s |

The first rule relied only on tellers that nothing troubled, and in a returning district there are none. The run of the second also had leased holds, and a machine for each center, which do not touch vetoes by name.
Such a joiner still keeps the vetoes that it gets. It can be another's only way, but its restart then counts as that one's own outage.

We first blamed the slow joins on rosters that were not yet trusted. They were as slow in a settled fleet.

## Wrong guesses

- We took the collapse for a lack of CPU in the whole fleet. A simulated fleet whose cores all had a third of that speed was slow, but came through.
- The second cluster had worse hosts than the first, and we allowed it a warm-up of only 45 s. Its three runs began unsettled and lost machines, so only their counts of messages are of use.
- Without the skipping, the two middle rules raised the denials of gateways on a core that loses 85%, from 8 to 146. The false holds had hidden those. With it there were none.

## What is left

- A core that loses 85% cannot carry the calm load, and a quarter of the fleet's requests still give up.
- A block whose far side lags throughout gets no proof by a detour, and no hold for a slow bridge. Its gateways' own maydays remain.
- A veto by name among members still costs the square of the degree, since each gateway that could deny the id tells all the others.
