# What the fixes of false denials cost

All figures are from the simulator: `fernlab sweep storm mixed-storm` at 1,000 gateways, on seeds 1 and 2. Times are p99, in seconds. No run had a false denial.
Each row has the fixes of those above it. The last two also have other changes of the same days, so the fixes were not measured one by one.

| Field links | Storm | Damaged | Join | Given up |
|---|---|---|---|---|
| 0d917d4 | 2.40, 2.35 | 3.37, 3.65 | 4.75, 5.04 | 0, 0 |
| K1 to K3 (ce1d881) | 2.40, 2.35 | 3.37, 3.65 | 4.75, 5.04 | 0, 0 |
| K36, K8, K40, K5 and K13 (d385b9d) | 2.40, 2.35 | 3.50, 3.60 | 4.75, 5.08 | 0, 0 |
| Walls told by their pairs (fc63052) | 2.40, 2.35 | 3.50, 3.60 | 4.75, 5.08 | 0, 0 |

| Mixed links | Storm | Damaged | Join | Given up |
|---|---|---|---|---|
| 0d917d4 | 6.63, 6.72 | 10.00 | 18.40, 15.96 | 19, 10 |
| K1 to K3 (ce1d881) | 9.55, 9.82 | 10.00 | 19.49, 16.49 | 78, 98 |
| K36, K8, K40, K5 and K13 (d385b9d) | 9.50, 10.00 | 10.00 | 19.73, 15.87 | 71, 153 |
| Walls told by their pairs (fc63052) | 10.00, 9.60 | 10.00 | 21.76, 15.73 | 129, 91 |

A request is given up at 10 s, so 10.00 is a floor. All of this is from before verdicts took 3 s.

## The later fixes

These are the lasting word of a wall, the wait for the count, and the claimant's wait, together. Each row has seeds 895305 and 895306.

| | Storm | Damaged | Join | Given up |
|---|---|---|---|---|
| Field links, before | 3.46 | 5.70 | 5.41 | 0 |
| After | 3.63 | 5.44 | 5.15 | 0 |
| Mixed links, before | 10.00 | 10.00 | 18.17 | 416 |
| After | 10.00 | 10.00 | 17.23 | 428 |

## Weak bridges, the onset of loss and the last view

These are at 400 gateways, and the worse of seeds 1 and 2. The two pairs have different other changes.

| | Storm | Damaged | Join | Given up, on mixed links | Runs with a refusal, of clean ones from 410000000 |
|---|---|---|---|---|---|
| Before | 3.54 | 3.91 | 4.74 | 140 | 4 of 200 |
| Unheeded answers, samples after a lost try, and the joiner's wait | 3.61 | 3.87 | 4.74 | 131 | 4 of 200 |
| Before | 3.61 | 3.87 | 4.74 | 127 | 11 of 300 |
| The veto where ways are few, and first-hand word passed on | 3.61 | 3.87 | 4.74 | 138 | 10 of 300 |

## Searches on fresh seeds

| Search | Core | Runs | Denials | Refusals |
|---|---|---|---|---|
| Wide, from 51000000 | Just after e6cdc71 | 2,500 | 1, of the shape `bridges` | 27, and 2 stale watches |
| Wide, from 55000000 | fc63052 | 1,500 | 0 | 14, of which 6 are `bridges` |
| `walls`, from 52000000 | d385b9d | 3,000 | 1 | 0 |
| `walls`, from 56000000 | fc63052 | 2,000 | 0 | 0 |
| `lifelines`, from 54000000 and 57000000 | e461e6c, fc63052 | 800 | 0 | 0 |
| `bridges` in mode garbage, from 53000000 | e461e6c | 400 | 1 | Not judged |
| Wide, from 453000000 | c8cf47dc | 2,400 | 1, of [a merged pair](bugs/n-pair-merged-by-a-restart.md) | 44, of which 11 are `bridges` |
| `walls`, from 451000000 | c8cf47dc | 6,000 | 0 | 0 |
| `lifelines`, from 452000000 | c8cf47dc | 1,800 | 0 | 0 |

In that wide search, garbage seed 453000448 was not repaired, as at 2ef33c8c. Seeds 453000560, 453000704 and 453001796, all with many watches, idled at 408 to 493 bytes a second, against a bound of 400.
They fail in 15 of 36 replays, and in 11 without the samples after a lost try.

On 0d917d4, 3,000 wide runs without `bridges` had 7 refusals.
