# What ties cost

[Ties](bugs/r129-tied-district-is-denied.md), [the wait for a slow bridge](bugs/n-slow-bridge-is-heard-too-late.md) and [the true age of vetoes](bugs/r148-fade-before-a-cut-feigns-a-bridge.md) were measured together, in the simulator.
The build is 24af9dee, which has other fixes to the core too.

## Storms

These are means of seeds 1 and 2 at 1,000 gateways, as 0.6.0 > now. No run had a false denial.

| Storm | Gave up | Violations | Storm p99, s | Dead p99, s | Repair, s |
|---|---|---|---|---|---|
| `storm` | 0 | 0 | 2.4 | 2.8 | 3.5 |
| `cuts` | 1 > 2 | 0 | 3.8 > 4.3 | 5.7 > 6.2 | 3.3 > 4.1 |
| `sites` | 15 > 8 | 0 | 5.5 > 3.6 | 5.3 > 2.7 | 8.3 > **15.1** |
| `fades` | 12 > **56** | 0 | 5.9 > **7.9** | 7.9 > 7.8 | 12.1 > 11.4 |
| `mixed-storm` | 66 > 60 | 1 > **1.5** | 8.7 > 8.6 | 8.8 > 9.6 | 1.3 > 1.6 |
| `storm-weather`, on bd5498c8 | 108 > 110 | 0 | 9.4 | 10.0 > 9.4 | 0.6 |

In two traces of `fades`, nearly all that gave up were ranges of damaged feeders, and no tie stood. A draft without the waits for several losses gave up 8, so those are the first suspect.
Narrowing one wait at a time gave 43 and 6, and 43 and 19, against 33 and 29. That settles nothing.

## Denials, by the strict checker

Each of the 31 cases in `walled` and `rare` was replayed 10 times, and 51 others 40 times, with `--answers-only`. These denied the living:

| Case | Replays |
|---|---|
| `one-of-two-seeds-is-deaf`, `pair-merged-and-looked-up`, `pair-merged-as-it-is-listed` and `tie-joins-slowly`, which are known to | All |
| `narrow-bridge-among-poor-links` | 6 of 10; on 0.6.0, 11 of 11 |
| `bridge-omits-from-its-own-ranges` | 2 of 10; on 0.6.0, 2 of 5 |
| `all-who-lodge-die-as-the-way-fades` | 2 of 10 |
| `both-fleets-list-one-gateway` | 4 of 120, as on 0.6.0 |

The third and fifth rows are plain tests that pass on their first seeds, so a change of luck can make them fail.
Of 66 runs of `--shapes ties`, seeds 19 and 31 denied, both among poor links, and 15 had a refusal. 100 wide runs with certificates, from seed 7700000, denied nobody. There was no time for larger searches.

## After the fixes to arrivals, inquests and stale word

The storms are of seeds 1 and 2 again, as 0.6.0 > now. None had a false denial. The build lacks one later change to when a keeper begins an inquest.

| Storm | Gave up | Violations | Storm p99, s | Dead p99, s | Repair, s |
|---|---|---|---|---|---|
| `storm` | 0 | 0 | 2.4 > 2.5 | 2.8 | 3.5 |
| `cuts` | 1 > 0 | 0 | 3.8 > 3.7 | 5.7 > 5.2 | 3.3 > **6.1** |
| `sites` | 15 > 8 | 0 | 5.5 > 4.7 | 5.3 > 3.2 | 8.3 > **12.7** |
| `fades` | 12 > 5 | 0 | 5.9 > 5.1 | 7.9 > 5.4 | 12.1 > 6.0 |
| `mixed-storm` | 66 > 58 | 1 > 0.5 | 8.7 > 8.5 | 8.8 > **9.4** | 1.3 |

[One bug](bugs/n-old-word-holds-later-deaths.md) explains the earlier give-ups in `fades`. The repair times are not attributed, and vary widely. In the first 70 s of `sites` 2 and 3, 0.6.0 took 18.9 and 14.8 s, and drafts of these fixes 16.9 and 4.1 s.

These searches ran with `--answers-only`, 6,520 runs in all. Only the last three rows are of 000bcc84, which has all the fixes.

| Build | Search, and first seed | Runs | Seeds that denied the living |
|---|---|---|---|
| d5701286, before | Wide, 9100000 | 2,500 | Merges: 9100710, 9100739, 9100888, 9101043, 9101281, 9101373. Ties: 9100619, 9101346. Bridges: 9101455 |
| | `ties`, 9200000 | 100 | 9200010, 9200085 |
| | `bridges`, 9200000 | 100 | 9200005 |
| | `walls`, 9200000 | 300 | 9200026, 9200275 |
| b5c893e3, with the first fixes | Wide, 9300000 | 1,563 | Ties: 9300203 |
| 000bcc84 | Wide, 9400000 | 1,617 | Ties: 9400488 |
| | `ties`, 9200000 | 40 | 9200010, 9200013 |
| | `walls`, 9200000 | 300 | None. 47 had a refusal, which all its runs are now judged for |

Five of the six merges shrink to [a request within 0.1 s of the tie's start](bugs/n-pair-merged-by-a-restart.md). 9101043 denies later, on slow links. The others are not traced. The script of 9200013 denied in 7 of 10 replays, and in 4 of 10 before these fixes.

Of 84 saved cases, 54 were replayed 40 times, and the larger ones less often, mostly 6 times. The four that are known to deny always did, and `narrow-bridge-among-poor-links` did in 5 of 6.
No other denied. But `both-fleets-list-one-gateway` did in 4 of 120 on an earlier build, within 0.3 s of the tie's start, and nothing was done for that.

## With the hold for relayed pairs

The same seeds on 08979576, as 0.6.0 > now. None had a false denial, and only `mixed-storm` a violation, on both builds.

| Storm | Gave up | Without that hold | Storm p99, s | Repair, s |
|---|---|---|---|---|
| `storm` | 0 | | 2.4 > 2.5 | 3.5 > 3.7 |
| `cuts` | 1 > **12** | 0 | 3.8 > **5.4** | 3.3 > 4.9 |
| `sites` | 15 > **44** | 9 | 5.5 > **7.0** | 8.3 > 13.6 |
| `fades` | 12 > **36** | 19 | 5.9 > **7.4** | 12.1 > 10.9 |
| `storm-weather` | 108 > 99 | | 9.4 > 9.1 | 0.6 |
| `mixed-storm` | 66 > 58 | | 8.7 > 8.6 | 1.3 > 1.5 |

So most of the loss is the price of veto/ferry.go. It stays, since it ends [a denial](bugs/n-loaded-district-denied-as-its-block-begins.md). `storm-weather` also has 124 marked answers, against none, which was not traced.

88 saved cases were replayed 40 times each on that build, with `--answers-only`. Ten broke a promise in at least one replay. Which promise, and how often, was not kept.
They are the four that always deny, `narrow-bridge-among-poor-links`, `all-who-lodge-die-as-the-way-fades`, `both-fleets-list-one-gateway`, `watch-stays-stale`, `heard-neighbor-given-up-on-a-full-link` and `bridge-narrows-as-a-wall-begins-2727`.

## With the waits for a proof, and thrift on a full way

The same seeds again, as 0.6.0 > now. None had a false denial or a violation. There was no time for `mixed-storm`, `storm-weather` or the saved cases.

| Storm | Gave up | Storm p99, s | Repair, s |
|---|---|---|---|
| `storm` | 0 | 2.4 > 2.5 | 3.5 > 3.7 |
| `cuts` | 1 > **14** | 3.8 > **5.6** | 3.3 > 4.9 |
| `sites` | 15 > **44** | 5.5 > **7.0** | 8.3 > 10.8 |
| `fades` | 12 > **35** | 5.9 > **6.9** | 12.1 > 12.6 |

The hold for relayed pairs is still needed: without it, 8 of 30 loaded districts had a denial. Holding only once a direct test of the second relay's path has failed came too late for the same 8.
303 wide runs of a172c572, from seed 9600000, denied nobody. Six had a refusal.

## All changes together, at 0551531b
The scoreboard at 1,000, seeds 1 and 2, as 0.6.0 > this build:

              storm  gave-up  false-denials  excused     marked  violations    storm      dead   damaged       join     repair       MB
              fades    12>35              0        0        1>0           0  5.9>6.9   7.9>6.0      10.0    4.1>4.2  12.1>12.6  379>384
              sites    15>44              0  472>470    713>601           0  5.5>7.0   5.3>5.4      10.0    4.2>4.1   8.3>10.8  407>416
               cuts     1>14              0      4>6  3034>2604           0  3.8>5.6   5.7>6.4  7.6>10.0    4.2>4.1    3.3>4.9  435>448
      storm-weather  108>112              0        0          0           0  9.4>9.2      10.0      10.0        4.2    0.6>0.8  535>546
        mixed-storm    66>56              0        0    200>158         1>0  8.7>8.6  8.8>10.0      10.0  14.9>14.4    1.3>1.2  360>373
              storm        0              0        0        1>0           0  2.4>2.5       2.8       3.8    4.7>4.9    3.5>3.7       61

`storm-random`, seed 573281, on 55fe7bc1: 75,121 > 69,520 gave up, with 2,907 > 2,806 violations.

Each of the 88 saved cases got 40 replays, and 13 broke a promise.

| What broke | Cases, with the runs that failed |
|---|---|
| A denial | one-of-two-seeds-is-deaf 40, pair-merged-and-looked-up 40, pair-merged-as-it-is-listed 40, narrow-bridge-among-poor-links 24, tie-joins-slowly 4, both-fleets-list-one-gateway 2, all-who-lodge-die-as-the-way-fades 1, garbage-on-small-budgets 1 |
| Repair or idle traffic | watched-fleet-at-rest 17, garbage-on-small-budgets 9, bridge-relays-stale-handshakes 1 |
| A refusal or a stale watch | heard-neighbor-given-up-on-a-full-link 37, watch-stays-stale 34, wall-in-a-fleet-of-small-budgets 1 |

The earlier count of 10 cases was too low: on a172c572, watched-fleet-at-rest fails 37 runs and garbage-on-small-budgets 26, with no denial.

`plain-storm-marks-answers-partitioned` marked 358 of 4,854 answers once, beside much other load on the machine. Three runs on an idle one marked none. That is not traced.
