# Checking that a denial is safe

## Problem

Once witnesses answer for the dead, a claim outlives its owner in some 40 copies. One that is older than a join can deny the joiner. Thousands of chaos runs
had not shown that, since they seldom put a new id among the dead and ask about it in the same second.

## Two checks

**Plots** (`internal/lab/sim/denial_test.go`) run 200 real gateways, and ask about each joiner 50 times a second from the moment that it is acknowledged.

**The model** (`internal/lab/model`) visits every state of 3 to 5 gateways. The real `claims` and `witness` hang on timers and tables that cannot be copied or
compared as states, so the model restates their rules and uses the real `proof` and `claims.Passes`. It can therefore drift from the code, and the plots are the check on that.

| Fleet (L lasts, M may crash, N joins) | Crashes, restarts, lost notices | Sides that admit | States |
|---|---|---|---|
| LMNML | 2, 0, 1 | both | 82,096 |
| LMNML | 2, 0, 0 | one | 29,929 |
| LMMNL | 2, 0, 0 | one | 27,599 |
| LNNL | 1, 0, 0 | one | 288,490 |
| LMN | 1, 1, 0 | both | 94,613 |
| LNNL (`-deep`) | 1, 0, 1 | both | 578,357 |
| LMNNL (`-deep`) | 1, 0, 0 | one | 2,938,907 |
| LMNL (`-deep`) | 1, 1, 0 | one | 1,373,927 |
| LMNL (`-deep`) | 1, 1, 1 | both | 3,370,608 |

All are safe. The first five take 3 s, and all nine 77 s and 3 GB. With two witnesses for each gateway the first passed 3 million states, so the model keeps only
the worst informed witness, publishes longer claims at once and acknowledges at the first moment allowed.

## What they found

| False denial | Found by | Mended by |
|---|---|---|
| Both flanks fade for 1.5 s, and the next ones out spare the joiner | plot, 2 seeds in 10 | The arrival waits for anybody between the joiner and its adjacent neighbor |
| Both flanks die before they publish | plot, 2 in 10 | The wait starts anew with each adjacent neighbor, and the joiner tells a dead one's witnesses |
| A new id just ahead of a front arrives before the obituaries exist | plot, 2 in 10 | Both of the above |
| Returners hide old obituaries from a joiner, and a second trip exposes them | plot, 24 in 30 | Each gateway remembers the nearest dead, for later joiners |
| A returner's inherited claim passes over a joiner that has its grant from further out | model | A reported claim is waited for, grant or not |
| A flank takes over the dead and dies, and its obituary passes over theirs | model; then a plot at 1,500 gateways, 3 in 12. At 200, none in 40 | For ten minutes a will stops at the nearest dead |

## What it cost, and what failed

- The first four took the join p99 in `storm-front` at 1,000 from 2.6 to 3.6 s (seed 1).
- Waiting for both sides left joins inside a moving storm at a p99 of 14 to 28 s (`storm-random` at 2,000, seeds 1301, 1304, 1354). Clearing each side apart, and
  admitting on one after 1.5 s, gave 4 to 19 s. The price is the allowance for one lost notice. What remains is a district of hundreds that returns at once and waits for a hold-down.
- Stopping wills at the dead makes a second trip's ranges go through the first one's obituaries too. Storm p99 stayed the same in four of five runs, and went from 2.1 to 6.8 s in `storm-random` seed 1304.
- Asking every third neighbor for obituaries did not find the hidden ones: 22 seeds in 30 still failed.
- Waiting for every gateway in between, even with a grant, took the join p99 in `storm-front` at 2,000 to 4.3 to 6.4 s, against 3.3 to 3.7 s.
- Keeping a restarted gateway's old will did nothing for `crash-loop`. Its claims were whole, and the verdict was late.

The assumptions that remain are in [Why repair converges](convergence.md#7-a-denial-is-safe-model-checked-under-assumptions).
