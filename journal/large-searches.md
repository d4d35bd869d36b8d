# What the large searches for denials found

## The problem

[Pleas](pleas.md) had been tried on about a thousand runs, and each saved case on a few replays. Three of the hardest cases were played by no test.
So nobody knew the rate of false denials, or which of those on the scoreboard were limits.

## The searches

Each is `fernlab chaos --answers-only --seed S --runs N`. A run takes 0.5 CPU-seconds as it is (wide), 0.6 with `--vary walls` or `--vary lifelines`, and 2.1 with `--shapes bridges`.
The cells count the runs that denied the living.

| Commit | First seeds | Wide | `walls` | `lifelines` | `bridges` |
|---|---|---|---|---|---|
| 5aeb6939 | 92000000, 93000000 | 4 of 5,500 | 0 of 1,300 | 0 of 1,300 | 0 of 1,157 |
| 86a394b1, and a draft of it | 94000000, 96000000, 97000000, 98000000 | 0 of 1,521 | 0 of 1,400 | 0 of 1,371 | 0 of 750 |
| 70009cd0 merged with 677e9c62 | 99000000, 100000000 | 1 of 2,828 | 1 of 1,900 | 0 of 1,500 | 0 of 500 |
| 60ea3d99 | 101000000 | 7 of 4,200 | 3 of 1,500 | 0 of 1,500 | 0 of 744 |
| 75385b86 | 102000000 | 3 of 1,800 | 3 of 1,000 | 0 of 967 | 0 of 360 |

The first five wide runs are [merges of a pair](bugs/n-pair-merged-by-a-restart.md). The last ten are merges too, and were not traced. About 1.3% of the wide runs had a refusal, and 8% of `bridges`.

**Fresh seeds say little.** While 3,757 aimed runs denied nobody, four known cases each denied in 1 replay of 10. A hard fleet is drawn seldom, and then denies only with bad luck.
Forty replays of each old case found more than all the searches, for a tenth of the time.

Of the scoreboard's 32 denials in 800 replays, 30 were three cases that are expected to fail: [a tie that nobody hears](bugs/k04-fleets-whose-only-tie-is-blocked.md), and two of the pair. The other two were the first two cases below.

The older leads `walls` 100191, 100251, 100255, 700108 and 69115600024 denied in none of 24 replays each. `bridges` 8830106 still did, and is `narrow-bridge-among-poor-links`.

## The last two commits deny more

`walls` denied in 6 of their 2,500 runs, against 1 of 4,600 before. These seeds were picked for failing on the newer code, which favors the older.

| Seed | Shape | Replays that deny on 5aeb6939 | On 75385b86 | Cause |
|---|---|---|---|---|
| 101001243 | A lasting wall grows, on good links | 0 of 12 | 5 | `onThisSide` keeps a bridge's veto off those who have echoed since the first block. Without it, 0 of 12 deny. What that would cost in refusals was not measured |
| 101000451 | The same | 4 of 12 | 6 | Not traced |
| 101000843 | The only way has a budget of 8 | 0 of 12 | 2 | Not traced. It passes on 86a394b1, and denies on 70009cd0 merged with 677e9c62 |
| 102000049 and 102000301 | A bridge with that budget, and 10% loss | 0 of 6 each | 2 and 1 | Not traced |
| 102000295 | A narrow and distant bridge | 0 of 6 | 1 | Not traced |

Three wide runs also broke P1: in the cold starts 101003598, 102000100 and 102000232, a request outlasted its timeout by 1.5 s. Each passed its one run on 5aeb6939.

## Each cause, and its fix

| Case | Cause | Fix | Denied before | After |
|---|---|---|---|---|
| `bridge-loses-its-only-neighbor-behind-the-wall` | A gateway that is cut off forgot its word from across whenever the full bridge passed none for 5 s. And a true death beside it added ids to its range, where repair could not look | That word outlasts the last by its own age, up to 10 s. Meanwhile no loss adds a stranger to the range | 4 of 40 | 1 of 80 |
| The one left of those | The origin was behind the same block as its subject, whose answer to the last call came 0.1 s late | One that misses most neighbors calls for a second | That seed | It passes |
| `full-link-loses-its-last-calls` | A full link's last calls went on for a second, which for a distant origin is one call | It makes a second, if the first came during the trial | 4 of 40 | 0 of 80 |
| `distant-way-to-a-full-link` | The subject echoed every try of twenty accusers, unpaced, on a narrow link. Seven echoes in a row to its only way did not arrive | Unpaced echoes take turns at the link's rate | 1 of 200 | 0 of 100 |
| `narrow-bridge-among-poor-links` | On poor links a proof takes 3 s, and came after the verdicts | The short proof will do where the bridge sees a wall | 6 of 60 | 1 of 60 |
| `all-who-lodge-die-as-the-way-fades` | A veto outside the range held for 3 s. The deaths that brought it into range took all who would renew it | In a fleet of up to 64 it holds for two leases | 21 of 80 | 6 of 80 |
| `both-fleets-list-one-gateway` | One that the other fleet's word named was taken for foreign, and so was never told of the merge | All of the own roster are told | 11 of 16 | 0 of 16 |

The fourth is too rare for those counts to show a gain. In 48 replays, the latest first word of the subject came at 15.8 s before, and at 13.3 s after. The first verdicts come at about 14.3 s.

## What a second last call costs

Requests that gave up in `mixed-storm` at 1,000, as the mean of seeds 707824 to 707828. A single seed varies twofold.

| Who calls again | Gave up | The case denies |
|---|---|---|
| Nobody | 31 | 4 of 40 |
| Every full link, after the verdict | 53 | 0 of 80, and later 1 of 30 |
| The same, but ahead of the verdict where it can | 49 | Not run |
| **Only if the first call came during the trial** | 40 | 0 of 80 |
| Nobody, but the subject's answer goes ahead of its queries | Not run | 7 of 80 |
| Nobody, but the one call is awaited 0.75 s longer | Not run | 11 of 80 |

At 300 gateways the first form looked free: 8 against 6. The shorter proof left `mixed-storm` at 7 there, and took `storm-weather` from 67 to 62.

## A slow bridge's strangers

[Those that a slow bridge does not hold](bugs/k36-bridge-denies-healthy-gateways.md) are denied as its wall begins. Two corrections were tried on 24 fleets of 36, with a district of 12 blocked one way.
The cost is how long lookups took to be denied when that district lost its power instead, in ten fleets with the bridge at 1.4 s.

| Rule | Fleets that denied, at a round trip of 1.4 s | At 2 s | The first denial of the dead | The last |
|---|---|---|---|---|
| As it is | 10 of 12 | 11 of 12 | 2.6 to 4.7 s | 5.0 to 11.7 s, median 8.3 |
| A bridge asks for vetoes unproved from 0.95 s, not 1.5 | 2 of 12 | 11 of 12 | 2.6 to 5.0 s | 6.1 to 11.9 s, median 10.9 |
| and says that it sees a wall | 0 of 12 | 11 of 12 | 7.8 to 10.1 s | 9.3 to 11.6 s, median 11.0 |

Both take a plain outage to the 10 s at which requests give up, and neither helps at 2 s, so neither was kept.
Until the bridge has heard an accusation and its word is back, the denier receives the same whether the district is blocked or off. At 2 s that is later than the first verdicts, which come after 2.4 s.
So it is a choice of speed: the cure is to have all verdicts within a district's reach of any slow gateway wait for it.
Most of these fleets also denied as late as 9 to 13 s after the block began. That is no race, and was not traced.

## What failed, and wrong guesses

- **"83100131 is a regression of the vetoes."** In the one replay that denied, the way had no word to pass on until after the first verdict. No older build was replayed.
- **Renewing a merge's doubt while its tie joins** ([the patch](patches/n-pair-merged-unplaced.patch)) took seed 92000992 from 60 of 60 to 25, and to 16 if relayed repair renews it too. It mended none of 1,000 fresh merges, whose refusals went from 13 to 15 and 21.
- **For the small fleet's veto,** taking a returning gateway's list of neighbors for a view changed nothing, and a longer repair beside any veto left 19 of 80. Taking three losses for a shattered area left 2 of 40, but would slow every small storm.
- **Nothing was deleted.** Searches that miss causes of 1 in 10 cannot show that a rule earns nothing.

## What the release does about the last searches

[Pledges](pledges.md), the rule for lasting blocks and [the early refusal](checks-own-network.md) were taken out. The five `walls` seeds and three cold starts that were new then passed.
