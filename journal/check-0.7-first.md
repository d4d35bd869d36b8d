# The first independent check of 0.7.0

A model that wrote none of this release tested real agents of 355b5e2e and 8036c917, beside 0.6.1 (b19cef47). It had four cores of a busy machine for half an hour. Fleets had 14 to 60 agents, but for a few scripts, so nothing here speaks for a large fleet.

It found one regression, and one wrong answer, which was marked. No confirmed decision was lost. Nothing was fixed here, and [the leads](bugs/leads.md#from-the-first-check-of-070) list what is open.

## Finds

### A plain storm marks answers again (a regression)

The customer's script `plain-storm-marks-answers-partitioned` kills 12 neighbors in id order, of 60, under 240 requests a second. The other 48 reach one another, and none warns. Yet answers are marked `partitioned` until 6 to 10 s after the storm, so commands exit 3. A run has about 4,900 answers, and fails if over 2% are marked.

| Build, oldest first | Marked answers in each run |
|---|---|
| 0.6.1 | 0 in all 8 |
| 30145d36 | 0 in all 6 |
| 591d1e36, the next commit, which counts a small fleet with its roster's help | 361, and 0 in 5 |
| 85f00f79 | 213, and 0 in 3 |
| a0cf83d6 | 0 in all 4 |
| cbdf4a2f | 939, 544, and 0 in 2 |
| 355b5e2e | 522 |
| 8036c917 | 837, 779, 146, 43, and 0 in 7 |

So 591d1e36 has it, and is the suspect. Six clean runs do not clear its parent. The first guess, a0cf83d6, was wrong.

It has since been [traced and fixed](bugs/n-plain-storm-marks-a-new-fleet.md).

### A gateway that had restarted was denied after its acknowledgement

This was in trial F below, with certificates and field links. About a third of the 40 were down or cut off, and three revocations were under way.

| Second | Event |
|---|---|
| 161.4 | X crashes, and starts at a new address. |
| 168.5 | X is acknowledged. |
| 175.6 | Y, which has been off for 12 s, is acknowledged. |
| 178.2, 179.9 | Other agents find X. |
| 178.8, 179.5 | A lookup through Y, and one at Y, say `not_found`, with `partitioned`. |

P8 forbids that. The checker counts one of 104,013, since the other lookup's origin had been paused. It was not traced, and did not come back in three more such rounds. One round on 0.6.1 had none, which is too little to call it a regression. The seed does not repeat it, as the faults depend on timing.

The same denial has since been [traced in the simulator, and fixed](bugs/n-rival-keys-split-the-fleet.md).

### Smaller ones

- **A rollback leaves an outage's id open.** If 0.7.0 stores a `down`, and the center runs 0.6.1 when the gateway returns or is retired, that event has no id, after the next upgrade too. A consumer that closes outages by id, as the manual says, never closes it. That was so for 10 outages in trial N.
- **`relayed` comes with no block.** 82 of 26,220 answers had it with no block, pause or garbage in the 30 s before. Those looked at came just after a restart or a stop nearby. None came in a calm.
- **An old copy of the authority cannot revoke an id that it never issued.** It exits 2 and suggests `--serial`, though the manual says that `revoke` ends what any copy has issued.
- **`revoke --renew --adopt` adopts nothing from another copy of the same authority.** It exits 0, and the next authority's `--renew` then exits 4 for those revocations.
- **A twin's id is refused for 30 s after the listed twin crashes,** with `conflict`. 0.6.1 takes as long, and denies it first.
- **The manual omits two things.** `--down-after` also holds back `unretired`. A center that is restored from a backup gives the id of an earlier outage, as one that was stopped does.

In a fleet that was half 0.6.1, an old copy's `revoke` exited 0 and missed a dark gateway's later certificate. That is [known](bugs/n-old-copy-without-cutoffs.md).

## Records under faults and load

These are the customer's `random_trial`, with a forwarder that has `--down-after 10s` and is stopped or killed every 5 to 25 s, calls of `find`, and a second checker for the new promises. They had 76,635 requests and 645 runs of agents.

| Trial | Seed | Agents | Rounds | Broken |
|---|---|---|---|---|
| A | 70311 | 48 | decisions, mixed, records | 32 answers found a gateway that the harness took for frozen |
| M | 70312 | 40. All but two centers take either release at each start | decisions, mixed, records | None |
| F | 70313 | 40, on field links | strict, keys, flap | The denial above |
| N | 70314 | 36. All take either release at each start | spares, black, decisions | 89 stored events read differently |
| O | 70315 | 36 | Faults that spare the centers, twice | None |
| K | 70316 | 40, on field links | keys, three times | None |

In A the gateway was not frozen: it served a request of its own meanwhile. The shell that had started the trial ended in that second, and Linux then wakes a stopped process group. Later trials had their own session.
In N the only difference was the field `outage`, which 0.6.1 does not serve.

| Promise | Checked | Broken |
|---|---|---|
| What is returned ran there | 254,647 | Only A's 32 |
| Not-found is earned | 104,013 | 1 |
| Others' trouble stops no answer | 4,191 | 0 |
| The last decision stands, and a run ends a retirement | 99 | 0 |
| An agent that is cut off alone confirms no decision | 62 | 0 |
| A decision's 503 says whether it was taken | 3 | 0 |
| `silent` and streams give an address where the gateway ran | 73,088 | 0 |
| No `conflict` without a twin, and no `translated` without NAT | 88,442 | 0 |
| A calm fleet marks nothing | 12,434 | 566, with 20 of 40 down, as the manual allows |
| `unconfirmed` is in the range, and not also listed | 1,786 | 0 |
| `never_seen` only with no stored `up` | 221 | 0 |
| Centers that both witnessed an outage give it one id | 57 | 0 |
| An outage ends with the id that began it | 1,351 | 10, above |
| An ended outage's id is not used again | 714 | 0 |
| `--down-after` sends each long outage | 116 | 0 |
| It sends none early | 104 | 0 |
| Its consumer's list is the center's | 17 | 0 |
| A complete `find` has the living, and no dead one as up | 51,649 | 0 |

Centers' lists differed on an outage's id in 20 of 78 cases. Those that were traced had a restored center, or a gateway of 0.6.1. Not all were traced.
No lies were planted for the second checker. Its rules about `never_seen` at first read the wrong field.

## Other runs

| Run | Result |
|---|---|
| Random decisions at three centers of 24. The disk was wiped or restored right after exit 0, the center was cut off alone, decisions crossed in a partition, all lost power, and one or all rolled back and upgraded. Seed 70321, and 70322 with half on 0.6.1 | 60 decisions exited 0, and 6 exited 3 as taken. All 51 comparisons of the three lists with the truth held. |
| Eight twins, of which one crashed, stopped or gasped | No denial in 2,791 answers, and no outage stored. |
| One gateway blocked from half of its neighbors | Lookups, ranges, streams and batches had `relayed`, until 5 s after the heal. |
| Revocation from two copies, at a cut-off agent that then lost its disk, through a rollback, and through a change of authority | The revoked stayed out and the spares came in, but for the cases above. |
| `random_returns` 70341 | 0 wrong of 18. |
| `random_record` 70342 | It reported nothing wrong, in 191 downs. |
| `random_history` 70343, with 50 agents | 3 `left` events were flagged. Each came in the same tenth of a second as its gateway's stop, so the checker's comparison with a time in whole milliseconds is the suspect. Three deaths took over 6 s to show in a watch. It was not run on 0.6.1. |
| `find` and `forward --down-after` by the manual, with about 55 odd or bad inputs | Each had a right answer or a quick, clear error. The delay also works at an agent of 0.6.1. |

## The customer's scripts

74 scripts ran on 355b5e2e, and the controls of the nine that this release was to fix. Those 18 runs passed, and so did 58 of the other 65.

| Script | Exit | On 0.6.1 | Verdict |
|---|---|---|---|
| `plain-storm-marks-answers-partitioned` | 1 | 0 | The regression above. |
| `upgrade-brings-an-ended-retirement-back` | 2 | 0 | An ordered change: neighbors of 0.6.1 confirm no decision. A copy that accepts "taken" passes. |
| `heal-after-a-missed-key-takes-minutes` | 2 | 0 | An ordered change: rows of one agent confirm no revocation. A copy that accepts exit 3 passes, with the last site back after 20 s, against 10. |
| `rollback-silently-drops-the-token-check` | 1 | 1 | Written for 0.5.0, it takes out a setting that 0.6.1 has. A copy that keeps it passes. |
| `rollback-with-named-tokens-leaves-the-agent-down`, `rollback-silently-ends-an-inventorys-picture` | 1 | 1 | They take out such settings too. No copy was tried. |
| `down-after-false-alarm-for-slow-reader` | 2 | Not run | The machine: files of Go's build cache vanished during its build. It then passed. |

A gateway behind NAT passes its script with 1,839 MB a month, against 587 when it is routed. The mark `translated` was checked only for its absence.
