# The baseline for 0.3.0

Commit 1b608a4, tagged `baseline-0.3`, has the gateway of 8ef3dc8 under the new scenarios, measure, client and checker. It is a side commit, since other changes
had reached the core before the lab was ready. Later cores are compared with these figures, on the same seeds and with the same client.

    fernlab sweep SCENARIO --gateways N --seed 101 --seeds 10

Times are p99 in seconds, but for the slowest repair, and are those of the worst seed. 10.00 means that over 1% of the worst window gave up or was denied. Counts are totals.
Seeds run from 101, and "Passed" says how many were played. The first seeds of the main scenarios, and the runs at 8,000, were judged by the checker as it was before 00c5d2f.

## One attempt of 10 s

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted | Join | Repair |
|---|---|---|---|---|---|---|---|---|---|---|
| `black-start` | 1,000 | 0 of 10 | 10.00 | 10.00 | 0.87 | 52,367 | 0 | 0 | 13.31 | 0.92 |
| `calm` | 1,000 | 3 of 3 | 0.45 | 0.45 | 0.15 | 0 | 0 | 0 | 1.43 | 0.51 |
| `links-random` | 1,000 | 7 of 10 | 10.00 | 8.53 | 4.54 | 495 | 0 | 0 | 8.09 | 3.09 |
| `narrow-scan` | 1,000 | 0 of 10 | 10.00 | 10.00 | 10.00 | 7,257 | 0 | 0 | 0.00 | 38.08 |
| `partition` | 1,000 | 3 of 3 | 6.09 | 10.00 | 0.21 | 58 | 0 | 0 | 1.37 | 4.15 |
| `partition-interleaved` | 1,000 | 3 of 3 | 2.91 | 5.87 | 0.39 | 0 | 0 | 0 | 1.30 | 4.22 |
| `reclosers` | 1,000 | 6 of 6 | 3.10 | 6.09 | 0.25 | 2 | 0 | 0 | 3.98 | 3.79 |
| `rejoin` | 1,000 | 5 of 5 | 0.46 | 0.58 | 0.18 | 0 | 0 | 0 | 2.24 | 0.91 |
| `restart` | 1,000 | 3 of 3 | 0.58 | 0.90 | 0.20 | 0 | 0 | 0 | 7.14 | 1.41 |
| `shared-channel` | 1,000 | 0 of 10 | 10.00 | 10.00 | 10.00 | 147,254 | 0 | 1,102 | 49.32 | never |
| `slow-radio` | 1,000 | 9 of 10 | 6.72 | 10.00 | 3.58 | 8 | 0 | 0 | 9.90 | 15.00 |
| `slow-survivors` | 1,000 | 0 of 10 | 10.00 | 10.00 | 9.08 | 440 | 0 | 0 | 0.00 | 35.11 |
| `storm` | 1,000 | 10 of 10 | 2.54 | 3.96 | 0.23 | 0 | 0 | 0 | 3.33 | 4.29 |
| `storm-front` | 1,000 | 10 of 10 | 2.46 | 3.70 | 0.18 | 0 | 0 | 0 | 3.15 | 3.34 |
| `storm-scattered` | 1,000 | 10 of 10 | 2.46 | 4.51 | 0.34 | 0 | 0 | 0 | 3.00 | 3.53 |
| `storm-weather` | 1,000 | 3 of 10 | 10.00 | 10.00 | 4.11 | 850 | 0 | 0 | 3.45 | 0.82 |
| `weather-scan` | 1,000 | 0 of 10 | 10.00 | 0.00 | 10.00 | 30,499 | 0 | 0 | 0.00 | 0.00 |

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted | Join | Repair |
|---|---|---|---|---|---|---|---|---|---|---|
| `calm` | 8,000 | 1 of 1 | 0.46 | 0.46 | 0.21 | 0 | 0 | 0 | 1.40 | 0.72 |
| `partition` | 8,000 | 1 of 1 | 5.42 | 10.00 | 0.31 | 98 | 0 | 0 | 1.34 | 4.17 |
| `partition-interleaved` | 8,000 | 1 of 1 | 3.11 | 5.43 | 0.54 | 1 | 0 | 0 | 1.24 | 5.85 |
| `reclosers` | 8,000 | 1 of 1 | 2.14 | 5.10 | 0.24 | 7 | 0 | 0 | 4.03 | 3.14 |
| `rejoin` | 8,000 | 1 of 1 | 0.49 | 0.63 | 0.31 | 0 | 0 | 0 | 2.31 | 1.20 |
| `restart` | 8,000 | 1 of 1 | 1.56 | 0.46 | 0.32 | 0 | 0 | 0 | 8.02 | 2.55 |
| `storm` | 8,000 | 1 of 1 | 2.43 | 4.01 | 0.30 | 0 | 0 | 0 | 3.66 | 4.16 |
| `storm-front` | 8,000 | 1 of 1 | 2.03 | 3.55 | 0.20 | 0 | 0 | 0 | 3.59 | 2.92 |
| `storm-scattered` | 8,000 | 1 of 1 | 2.43 | 3.27 | 0.64 | 0 | 0 | 0 | 3.96 | 3.94 |

## Attempts of 3 s

This is the client of 8ef3dc8, `--attempt 3s`. The difference from the table above is no gain of any core.

| Scenario | Gateways | Passed | Storm | Damaged | Live | Gave up | False denials | Living evicted | Join | Repair |
|---|---|---|---|---|---|---|---|---|---|---|
| `black-start` | 1,000 | 0 of 3 | 10.00 | 10.00 | 0.64 | 15,931 | 0 | 0 | 8.93 | 0.92 |
| `links-random` | 1,000 | 1 of 3 | 10.00 | 10.00 | 6.25 | 2,289 | 0 | 0 | 5.60 | 2.81 |
| `narrow-scan` | 1,000 | 0 of 10 | 10.00 | 10.00 | 10.00 | 21,102 | 0 | 0 | 0.00 | 46.32 |
| `shared-channel` | 1,000 | 0 of 3 | 10.00 | 10.00 | 10.00 | 44,255 | 0 | 859 | 48.27 | never |
| `slow-radio` | 1,000 | 2 of 3 | 5.95 | 10.00 | 4.17 | 22 | 0 | 0 | 9.51 | 14.93 |
| `slow-survivors` | 1,000 | 0 of 10 | 10.00 | 10.00 | 10.00 | 4,134 | 0 | 0 | 0.00 | 43.59 |
| `storm-weather` | 1,000 | 0 of 10 | 10.00 | 10.00 | 2.93 | 2,430 | 0 | 0 | 3.37 | 0.82 |
| `weather-scan` | 1,000 | 0 of 10 | 10.00 | 0.00 | 10.00 | 69,783 | 0 | 0 | 0.00 | 0.00 |
