# The scoreboard after the holds and the ferry were rebuilt

This is `make scoreboard` at 1,000 gateways on seed 1, with the core of 176c3701 beside 0.6.1. Each figure reads `0.6.1>new`, or stands once if they agree.
It is one seed, which several changes were tuned on, and single seeds vary twofold.

                storm    gave-up  false-denials  excused     marked  violations     storm      dead  damaged       join     repair       MB
                fades      82>24              0        0          0           0  10.0>7.5   6.4>7.5     10.0    4.2>4.1  17.6>19.1  374>388
                sites      81>34              0  580>577    612>430           0  10.0>8.1  10.0>6.7     10.0        4.2    3.5>4.0  427>417
                 cuts      13>20              0      4>8  1406>1603           0   5.7>7.0       7.6     10.0    4.1>4.2    3.7>3.4  431>436
        storm-weather    131>138              0        0          0           0      10.0      10.0     10.0    4.1>4.2    0.7>0.6  558>564
          mixed-storm      60>59              0        0     11>120         0>1   8.8>9.0  10.0>9.0     10.0  16.3>14.9    1.3>1.4  353>359
         storm-random  4238>5285              0        0    815>606     412>477      10.0      10.0     10.0  24.2>26.9   6.5>13.1  689>777
            reclosers          0              0        0          0           0   3.6>2.7   3.9>2.7  5.6>4.7    4.8>5.0    3.1>3.2  225>222
          black-start          0              0        0  8722>8745           0   2.5>2.8       2.1  2.6>2.8    5.7>4.8        1.1  212>211
            partition          0              0    18>23  2394>2387           0   3.5>3.7   4.7>4.8  6.8>6.7        0.5    3.9>3.8       80
      storm-scattered          0              0        0          0           0       2.7       2.8  3.3>3.5    4.1>4.2    3.5>3.4    83>82
                storm          0              0        0          0           0   2.5>2.4       2.8      3.5    4.7>4.5    3.6>3.5    60>59

         search  runs  wrong-answer  forbidden-denial  breakage  broken-repair  stale-watch  refusal
        bridges    60             0                 0         0              0            0        5
           ties    30             0                 1         0              0            0      7>6
          walls   200             0                 0         0              0            0    32>33
      lifelines    80             0                 0         0              0            0        0
         merges   100             0                 7         0              0            0        0
           wide   100             0                 1         0              0            0        1
          cases   364             0             18>16       2>0            3>4            2    14>15

No storm has a false denial, and no search denies in more runs than before.

## What got worse
- `cuts`, `storm-weather` and `storm-random` give up more. The last also repairs in twice the time.
- `mixed-storm` marks 120 answers in place of 11, and has one violation. `cuts` marks 14% more.
- `cuts` and `partition` have a few more excused denials.
- The saved case `bridge-with-a-small-budget` now has a refusal in 3 of 4 replays.

[The marks and some give-ups](late-verdicts.md) have since been traced.

## After longer holds and holding back

This is the same run on c1b7beb4, which has [the holds among poor links](poor-links.md), [holding back](holding-back.md) and [the mended marks](late-verdicts.md). Five saved cases are new.

                storm    gave-up  false-denials  excused     marked  violations     storm      dead  damaged       join     repair       MB
                fades      82>30              0        0          0           0  10.0>7.8   6.4>7.5     10.0    4.2>4.3  17.6>17.7  374>369
                sites      81>25              0  580>480    612>381           0  10.0>7.7  10.0>6.6     10.0        4.2    3.5>5.3  427>408
                 cuts      13>30              0      4>9  1406>1474           0   5.7>7.4   7.6>8.6     10.0        4.1    3.7>3.8  431>446
        storm-weather    131>231              0        0       0>12           0      10.0      10.0     10.0        4.1    0.7>2.8  558>570
          mixed-storm      60>91              0        0       11>0         0>2   8.8>9.8      10.0     10.0  16.3>15.1    1.3>2.6  353>355
         storm-random  4238>4852              0        0      815>7     412>273      10.0      10.0     10.0  24.2>26.4    6.5>5.9  689>757
            reclosers          0              0        0          0           0   3.6>2.9   3.9>2.9  5.6>4.6    4.8>5.1    3.1>3.3  225>223
          black-start          0              0        0  8722>8750           0   2.5>2.6       2.1  2.6>5.1    5.7>5.5        1.1  212>210
            partition          0              0    18>25       2394           0       3.5   4.7>4.8  6.8>6.9        0.5    3.9>3.7    80>82
      storm-scattered          0              0        0          0           0       2.7       2.8      3.3        4.1    3.5>3.4    83>82
                storm          0              0        0          0           0   2.5>2.4       2.8  3.5>3.7    4.7>4.6        3.6    60>59

         search  runs  wrong-answer  forbidden-denial  breakage  broken-repair  stale-watch  refusal
        bridges    60             0                 0         0              0            0        5
           ties    30             0                 1         0              0            0        7
          walls   200             0                 0         0              0            0       32
      lifelines    80             0                 0         0              0            0        0
         merges   100             0                 7         0              0            0        0
           wide   100             0                 1         0              0          0>1      1>2
          cases   384             0             36>13       2>0            3>6            2       14

No storm has a false denial, and no search denies in more runs than on 0.6.1. Two small changes before this run, `cuts` gave up 18, `storm-weather` 193 and `storm-random` 5,161, which shows what luck alone can do.

### What is worse than 0.6.1
- `cuts`, `storm-weather`, `mixed-storm` and `storm-random` give up more, and `mixed-storm` has two violations. The longer holds are the suspect. That is not traced.
- `cuts` marks 5% more, and `storm-weather` 12 answers in place of none.
- The slowest damaged feeders of `black-start` take twice as long. Repair takes longer in `sites`, `storm-weather` and `mixed-storm`.
- The case `garbage-on-small-budgets` misses its repair in 4 replays of 4, and `wide` has one more stale watch and one more refusal.

### The checker misread 0.6.1
Between the two runs, the scoreboard gave 0.6.1 up to 3,191 violations a storm. Its records have one value both for a silent gateway with no address and for an address that is nobody's, and the checker had begun to take that for the second. Scores that were kept from before had hidden this.

## After the rules for false holds and slow hosts

This is seed 1 again, which has been tuned on. Each figure reads 0.6.1, then the build that first told few of a hole. `mixed-storm`, `storm-weather` and `storm-random` still give up more than 0.6.1, `cuts` marks more, and `black-start` is slower.

                storm    gave-up  false-denials  excused     marked  violations     storm      dead  damaged       join     repair       MB
                fades      82>13              0        0          0           0  10.0>7.5   6.4>7.7     10.0    4.2>4.1  17.6>17.8  374>364
                sites      81>31              0  580>481    612>383           0  10.0>8.0  10.0>6.5     10.0        4.2        3.5  427>407
                 cuts         13              0      4>6  1406>1716           0   5.7>5.6   7.6>7.0     10.0        4.1    3.7>4.3  431>422
        storm-weather    131>168              0        0          0           0      10.0      10.0     10.0    4.1>4.2        0.7  558>548
          mixed-storm      60>89              0        0       11>0           0  8.8>10.0      10.0     10.0  16.3>15.8    1.3>1.2  353>351
         storm-random  4238>4943              0        0    815>203     412>339      10.0      10.0     10.0  24.2>28.5   6.5>11.3  689>745
            reclosers          0              0        0          0           0   3.6>2.7   3.9>3.2  5.6>4.5    4.8>5.0    3.1>3.2  225>222
          black-start          0              0        0  8722>8756           0   2.5>3.8       2.1  2.6>3.8    5.7>4.5        1.1  212>205
            partition          0              0    18>22  2394>2388           0       3.5       4.7      6.8        0.5    3.9>4.1       80
      storm-scattered          0              0        0          0           0       2.7       2.8      3.3    4.1>4.2    3.5>3.4    83>80
                storm          0              0        0          0           0   2.5>2.4       2.8  3.5>3.7    4.7>4.5        3.6    60>58

         search  runs  wrong-answer  forbidden-denial  breakage  broken-repair  stale-watch  refusal
        bridges    60             0                 0         0              0            0      5>4
           ties    30             0               1>0         0              0            0      7>6
          walls   200             0                 0         0              0            0    32>31
      lifelines    80             0                 0         0              0            0        0
         merges   100             0                 7         0              0            0        0
           wide   100             0                 1         0              0            0        1
          cases   384             0             36>14       2>0            3>5          2>1       14

## After the brief holds

These are some rows, after [the brief holds](brief-holds.md). The first table is of seed 1, and the second of the fresh seed 640217 on d8bd5da5. `storm-weather` is still worse than on 0.6.1, and `mixed-storm` has three violations on seed 1.

              storm  gave-up  false-denials  excused  marked  violations     storm     dead  damaged       join     repair       MB
              fades     82>6              0        0       0           0  10.0>5.2  6.4>5.4     10.0    4.2>4.1  17.6>17.8  374>353
      storm-weather  131>175              0        0       0           0      10.0     10.0     10.0        4.1        0.7  558>544
        mixed-storm    60>28              0        0    11>0         0>3   8.8>8.0     10.0     10.0  16.3>14.7    1.3>1.2  353>343

         search  runs  wrong-answer  forbidden-denial  breakage  broken-repair  stale-watch  refusal
        bridges    60             0                 0         0              0            0      5>4
           ties    30             0                 1         0              0            0      7>5
          walls   200             0                 0         0              0            0    32>31
      lifelines    80             0                 0         0              0            0        0
         merges   100             0                 7         0              0            0        0
           wide   100             0                 1         0              0            0        1
          cases   388             0             39>16       2>0            3>6          2>1    14>12

Seed 640217:

              storm  gave-up  false-denials  excused     marked  violations    storm      dead   damaged     join   repair       MB
               cuts     19>4              0      4>6  2855>2197           0  5.8>4.8   5.8>5.0      10.0      4.2  5.6>3.5  500>481
      storm-weather   97>124              0        0       76>0           0  8.8>9.2      10.0      10.0  4.3>4.2      0.7  564>561
        mixed-storm     39>5              0        0          0           0  8.3>6.6  10.0>8.4  10.0>9.0     13.4      0.0  360>347
        black-start        0              0        0  8617>8626           0  4.7>3.2   2.6>3.0   4.7>2.9  4.9>5.5      0.7  220>212

## The released rule

This is the whole scoreboard at 1,000 with seed 1, which has been tuned on. It was played after the last change to the rule for not-found, 949f1ae1. Each figure reads `0.6.1>new`, or stands once if they agree. [Five fresh seeds](results-0.7.md) are a fairer measure.

                storm    gave-up  false-denials  excused     marked  violations     storm      dead   damaged       join     repair       MB
                fades      82>21              0        0          0           0  10.0>5.7   6.4>5.4      10.0    4.2>4.1  17.6>17.7  374>354
                sites      81>28              0  580>478    612>443           0  10.0>7.8  10.0>5.5      10.0    4.2>4.1   3.5>11.0  427>401
                 cuts       13>2              0        4  1406>1610           0   5.7>5.1   7.6>6.9  10.0>9.2        4.1        3.7  431>414
        storm-weather    131>174              0        0          0           0      10.0      10.0      10.0        4.1        0.7  558>550
          mixed-storm      60>37              0        0       11>0           0   8.8>8.3      10.0      10.0  16.3>16.0    1.3>1.2  353>347
         storm-random  4238>4425              0        0    815>224     412>252      10.0      10.0      10.0  24.2>29.5    6.5>7.2  689>717
            reclosers          0              0        0          0           0   3.6>2.9   3.9>3.4       5.6    4.8>5.0        3.1  225>224
          black-start          0              0        0  8722>8724           0   2.5>3.8       2.1   2.6>5.1    5.7>4.5        1.1  212>205
            partition          0              0    18>19  2394>2390           0       3.5       4.7   6.8>6.6        0.5    3.9>4.1    80>81
      storm-scattered          0              0        0          0           0       2.7   2.8>2.9       3.3        4.1    3.5>3.7    83>80
                storm          0              0        0          0           0   2.5>2.4       2.8   3.5>3.7    4.7>4.5    3.6>3.8    60>58

         search  runs  wrong-answer  forbidden-denial  breakage  broken-repair  stale-watch  refusal
        bridges    60             0                 0         0              0            0      5>4
           ties    30             0                 1         0              0            0      7>6
          walls   200             0                 0         0              0            0    32>31
      lifelines    80             0                 0         0              0            0        0
         merges   100             0                 7         0              0            0        0
           wide   100             0                 1         0              0            0        1
          cases   392             0             43>16       2>0            3>4          2>1    14>13

## After the work on speed

These are means of seeds 7101 to 7105 at 1,000 gateways, which nothing was tuned to. Each cell has the preview (e2010fdb), and then a9d31143. No storm had a false denial, and the later build had no violation.

| Storm | Gave up | On eeb0b438 | On 0.6.1 | Marked | Storm p99, s | MB |
|---|---|---|---|---|---|---|
| `fades` | 8; 4 | 22 | | 4; 2 | 4.8; 3.6 | 401; 419 |
| `sites` | 48; 25 | 47 | | 751; 762 | 7.4; 5.5 | 440; 445 |
| `cuts` | 9; 3 | 24 | | 2,354; 2,225 | 5.0; 4.1 | 444; 450 |
| `storm-weather` | 97; **92** | 173 | 75 | 0 | 9.3; 9.1 | 493; 529 |
| `mixed-storm` | 56; 29 | 49 | 51 | 0 | 8.7; 8.0 | 321; 334 |
| `storm` | 0 | 0 | | 0 | 2.4; 2.5 | 57; 58 |

So `storm-weather` is still worse than on 0.6.1. The middle column is of a build shortly before eeb0b438.

The searches had seed 7101. Each cell has eeb0b438, and then a9d31143. None had a wrong answer.

| Search | Runs | Forbidden denial | Broken repair | Refusal |
|---|---|---|---|---|
| `bridges`, `ties` and `lifelines` | 170 | 0 | 0 | 9 |
| `walls` | 200 | 0 | 1 | 37; 33 |
| `districts` | 50 | 0 | 3 | 7 |
| `merges` | 100 | 1 | 0 | 1 |
| `wide` | 100 | 0 | 0; **2** | 0 |
| `cases` | 400 | 13 | 5; 3 | 27; 24 |

The two of `wide` are seeds 710100009 and 710100060. One replay of `district-is-missed-late-by-strangers` denied on the later build.
