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
