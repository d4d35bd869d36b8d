# The checks of release 0.7.0

This page records every run of the release's checks, the failed ones too. All ran on a 32-core machine that other work kept full, so their times say nothing of speed.

## Rolling from 0.6.1 and back

| Check | Commit | Result |
|---|---|---|
| `make rollout SEED=40417`, 200 processes | e2010fdb | None of 27,102 requests was wrong, denied or unanswered. Agents of 0.6.1 met no unknown message |
| `make rollout SEED=90211` | 9be84480 | The same, with 27,704 requests |
| `make old-manual`, on full cores | e2010fdb | Failed: one agent warned `short_of_cpu`, which was true. Nothing else differed |
| `make old-manual` | f4c633b4 | None of 37 commands differs, with new tools or old |
| A rollback of folders with `checked`, `hosting`, `hosts-*` and the new lines of `sightings` | e2010fdb | 0.6.1 starts on all nine with no warning, and has the same retirements, outages and history. The next upgrade has the retirement and the undoing that it took |

Half of the gateways ran 0.6.1 in the simulated fleets below (`make mixed`, seed 1, e2010fdb). Each figure reads `0.6.1 alone>mixed`, or stands once if they agree.

              storm  gave-up  false-denials     marked  storm p99
        mixed-storm    60>68              0      11>20    8.8>8.9
          partition        0              0  2394>2388        3.5
    storm-scattered        0              0          0        2.7
              storm        0              0          0        2.5

       search  runs  wrong-answer  forbidden-denial  breakage  refusal
      bridges    60             0                 0       0>3        5
         ties    30             0                 1       0>5      7>3
        walls   200             0                 0       0>3       32
    lifelines    80             0                 0         0        0
       merges   100             0                 7         0      0>1
         wide   100           0>9                 1         0        1

- **The nine wrong answers are 0.6.1's own.** After planted garbage, it names a false last address for a silent gateway, which its own checker did not look for. With 0.6.1 on every gateway and this checker, 10 of 105 runs have one. Eight of the nine were replayed, and all were of that kind.
- **The breakages were the search's limit on wall time,** as it got a thirtieth of a core for each run. None of the 11 came back in a replay, and none of those denied.
- On f4c633b4, which tells leads to far keepers, `ties` had the same one denial, no breakage and 6 refusals.

Fleets with 10% and 90% of 0.6.1 were built, and not played.

### How 0.6.1 reads what is new

| New | What 0.6.1 does |
|---|---|
| Kind 61, and those from 64 on | Skips them |
| `Poll` in Seek and Sought | Takes the poll for an accusation, and answers as for one. The poller counts no such answer, so it holds as it would with no poll |
| `Brief` in Tie | Ignores it, and passes the hold on without it, which only makes it longer |
| `Lead` in Tie | Drops the word, since it lasts no time |
| A single witness's hold | Keeps it, and does not pass it on |
| `Standing` in Query | Passes it on as `Early`, which it sets itself only for lists |
| `Repeated` in Report | Never reads that bit |

## The outside fault scripts

Each script reproduces one bug of an earlier release on real agents, and most have a control without the fault. On e2010fdb, 356 of 363 runs passed, in 44 minutes on four cores. Wherever one needs an older agent, that was 0.6.1.

Two of the seven that did not pass were extra runs with 0.5.0, which cannot share a fleet with this release. The other five are below. Each has a copy with the same demand, and every copy passes.

| Script | Why it is outdated | Its copy |
|---|---|---|
| `rollback-silently-drops-the-token-check`, `rollback-with-named-tokens-leaves-the-agent-down` | They take `callers` out, as the manual said for 0.5.0. Release 0.6.1 knows that setting | `rollback-to-0.6.1-drops-the-token-check` and `rollback-to-0.6.1-with-named-tokens-leaves-the-agent-down` take it out only if the manual says so |
| `upgrade-brings-an-ended-retirement-back` | The only upgraded agent now exits 3 for a retirement that it has taken | `upgrade-brings-an-ended-unconfirmed-retirement-back` accepts that, if the agent lists the retirement |
| `heal-after-a-missed-key-takes-minutes` | Rows of one agent no longer confirm a revocation, so `revoke` exits 3. It did so again on f4c633b4 | `heal-after-a-missed-key-in-one-agent-takes-minutes` accepts that, and demands that the key has changed. All sites met the fleet within 19 s, of 102 |
| The control of `rule-3-does-not-mend-a-lost-reset` | It loses only the message that the forwarder repeats. So it proved nothing in two runs, nor on 0.6.1 | In `rule-3-does-not-mend-a-lost-reset-with-control` it loses two |

Two more ran as copies. `rollback-silently-ends-an-inventorys-picture` passed only since the manual has the word `picture`, so `rollback-to-0.6.1-ends-an-inventorys-picture` leaves `inventory` in and adds nothing. `history-of-long-names-passes-200-mb` has [the ordered size](bugs/loosened-tests.md).

Of the 20 saved simulator runs, 18 pass on f4c633b4. `heard-neighbor-given-up-on-a-full-link` has a refusal, and `one-of-two-seeds-is-deaf` a denial, as both do on 0.6.1 and in [the marked tests](ties.md).

**`starved.sh` passed once and failed once** on f4c633b4. It starves a core that has 150 agents. Neither run denied anybody, and the second was checked for wrong answers and had none. But the second gave up 13 running neighbors, and both gave up 31% of their requests, many of them after their deadlines. That is [a known issue](bugs/k06-agents-on-full-cores-denied.md). Other jobs shared those cores.

The scripts that play random trials were not run here.

### A second pass

On 32562c37, without the controls, 183 of 186 passed, in 22 minutes on four nearly full cores.

- `crowd-cannot-join-a-fleet-with-revocations` had 266 of 300 joined in time, and its agents warned `short_of_cpu`. Alone, it had all in 84 s.
- `dns-refusals-are-in-no-metric` proved nothing, and did so twice more: the agent refused about 200 queries, and the script needs 500. So did e2010fdb, which had passed on full cores.
- **`pause-beside-storm-holds-feeder` fails in about half of its runs.** A feeder is paused for 4 s, and the 30 gateways beside it die. Their feeders are then refused for 10 s. The cause is not traced.

| Build | Runs that failed | Ranges refused in those, of about 150 |
|---|---|---|
| 0.6.1 | 3 of 3 | 17 to 85 |
| e2010fdb | 5 of 9 | 9 to 51 |
| 9f77b6d2 to 32562c37 | 6 of 11 | 2 to 54 |
| 30e9d461 | 4 of 6 | 11 to 18 |

It first looked like a regression, as e2010fdb passed its first four runs. That was a wrong guess. Most runs shared their cores with other work, so the rows cannot be compared. But one failed, with 4 ranges, while its cores were over half idle. Runs that pass take 6 to 9.5 s, so there is little margin.

## Safeguards

On 9f77b6d2, each of the 263 safeguards has a test that fails without it. `make mutations` ran in three parts, and took 38 CPU-minutes.

## Shifted seeds

**The tests do not pass with fresh shifts.** No test was loosened. With `SHIFT=7413` on 2bba0aea, five fail, none with a wrong answer:

| Test | What it saw | Cause |
|---|---|---|
| `TestKeysFollowTheOldAuthorityUntilAGatewayDropsIt` | One key after 62 s, not 60 | The fixed waits take over 50 s, and drawing a key with a lower id takes 3 s on average, with a long tail. A step four times as large would end that, but would have four times as many fleets run out of ids, so it was left |
| `TestAGatewayThatMissedItsEnrollmentTroublesNoOther` | That gateway and its feeder are refused for minutes, while one neighbor still trusts it | That is [a proved limit](bugs/n-member-that-only-some-trust.md). With the test's own seed, those that no longer trust it deny it, and the test passes by that |
| `TestAHotAbsentIDIsNeverDeniedOnceItHasJoined` | 985 of 1,000 were denied, not 990 | In a crowd of three times the budget, 0.4 to 1.5% of the first second's requests are still open a second later, when the gateway starts. So 14 rightly found it, and one got `retry` |
| `TestMostVerdictsOnASlowMachineFallWithinAClientsPatience` | 257 of 346 verdicts took over 10 s, not a third | [Known](late-verdicts.md): they are due at 10.6 s. The verdicts of one run come late together, so one seed cannot measure their rate |
| `TestAtRestItCostsNextToNothingAndAChangeLittleMoreThanItsNews` | 4.8 bytes a second, not 4 | It subtracts two windows of idle traffic. Seven fleets gave 2.6 to 6.1, and four with windows four times as long 1.6 to 4.0 |

With `SHIFT=52069` on 8738a922, eleven fail. Three of them saw a denial or a loss, and only those were replayed on 9158e449. No cause was traced.

| Test | What it saw | Since |
|---|---|---|
| `TestNobodyBehindAWeakPairIsDeniedAsTheBlockBegins` | **13 of 181 requests denied the living,** in a block's first 14 s | It passes on 9158e449, by a fix or by luck. It looks like [a known issue](bugs/n-weak-pair-is-proved-too-late.md) |
| `TestOneLostDatagramHidesNoMerge` | **A range left out a running gateway.** It was sent 72 ms after the restart that merged two fleets | It still fails. That is [the first moment of a merge](../docs/limits.md#the-first-moment-of-a-merge). Of 600 replays, 1 denies on 9be84480, and 10 on 0.6.1 |
| `TestEachLongSilenceOnPoorLinksIsInTheHistory` | **One silence was in no event and no gap** | It passes on 9158e449, by a fix or by luck. On 07744fb6, none of 240 fresh fleets failed |
| `TestCases/only-a-slow-neighbor-is-left`, `TestGeneratedRunsKeepThePromises/links` | A lookup was refused for 10 s | |
| `TestAFlappingLinkDoesNotHoldUpItsFeeder` | 11 of 175 requests were refused for 10 s | |
| `TestACrowdListsAWetFeederOnNarrowRadiosWithinAnAttempt` | 5 of 200 attempts were refused | |
| `TestNoAnswerIsMarkedLongAfterAHealWhileDeathsGoOn` | 3 answers were marked over 12 s after the heal | |
| `TestALoadedFleetReturnsToItsEarlierTraffic` | It took 16 s to recover from a storm, and from a flap | |
| `TestAtRestItCostsNextToNothingAndAChangeLittleMoreThanItsNews` | Just over 4 bytes a second | As above |
| `TestRealRuns/a_client_with_two_agents` | One range got `retry` in a cut | Its agents are real, and ran at a low priority on full cores. The same command passed three times on quieter ones |

## Installing

All of this ran on 10a7c59d, from a fresh clone by a git URL, on two cores.

- `make demo` held all promises, in 104 s with its build. `fernlab up` started 20 gateways, which answered the commands that it printed. The README had shown other addresses than a first fleet gets, which is mended.
- Built with `go install`, an agent with a certificate answered the README's lookup, watch and `curl`.
- The package was installed with `apt` on a scratch machine, as the manual says. Its service was healthy and answered a lookup. A stand-in took the place of systemd, so the unit's sandbox was not tried.
- The program and the package state version 0.7.0.

A purge left `checked`, `sightings.past` and most `interim-*` files in a data folder that is a link. That is fixed, and the package's test failed without the fix.

## What is left

- The simulated tests above pass only by their seeds, and each fresh shift will find more. Trace the weak pair and the silence first, on 8738a922.
- Trace the pause beside a storm, first in the simulator.
- `make test` was not run from the fresh clone on two cores.
- The package's list of the agent's files is kept by hand, and nothing compares it with the store's.
