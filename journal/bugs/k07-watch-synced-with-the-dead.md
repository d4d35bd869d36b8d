# A watch stays synced while dead members show as up

Status: fixed. Callers now check every list: see [checking a list](../checking-a-list.md). The rest of this page is the history before that.

**Found by** the simulator and the independent check, and listed by a model reading the journal.

**How it showed.** One of a crowd of watchers stayed `synced` for 27 s over a feeder that had died whole. With every notice lost, a change took 200 s to show, or half an hour in a watch of 60,000.

**Cause.** Three waits were added up: the rest between samples, the wait for an answer, and 10 s of doubt. And after a range had been out of reach, only the members that had been tried were asked again.

**Fix.** A watch is stale once nobody in or beside one of its ranges has been heard for 10 s, and samples rest for at most 5 s. When a member answers after 10 s or more, those near it that were not heard meanwhile are asked too.

**Cost.** The largest crowds sample up to twice as often.

**Lost notices.** Two gateways sent each change four times over 16 s. If all eight were lost while other members were heard, nothing told the watcher.
Now a roll call (`watch/rollcall.go`) has both sides of each member borne out every 19 s, by itself or the one beside it, and the list is stale after 25 s without.
A gateway serves its smallest watches first, as far as a quarter of its budget goes. Notices are also repeated five more times over 4 minutes, to subscribers that have asked nothing since.
Those that go through others prefer far neighbors, and the first goes through two if there are up to eight watchers.

**Its cost.** With each of 128 simulated gateways watching its own 32, a gateway sends 331 bytes a second, not 142.
The share was a tenth at first, which covered 1,200 members, or 150 on 64 kbit/s. These simulated runs compare the two:

| Watcher | A tenth | A quarter |
|---|---|---|
| Of 2,960, on a field link, one run: datagrams a second | 29 | 86 |
| The same: list true after 300 died; after they returned | 6.9; 3.4 s | 7.2; 4.8 s |
| Of 320, on 64 or 128 kbit/s with delay, loss or a deep queue, 12 runs: bytes a second | 330 to 590 | 1,100 to 1,520 |
| The same: its own lookups refused, of 960 | 3 | 3 |

None of them went stale in the calm after its list was whole.

**Wider lists** are swept with range searches (`watch/sweep.go`), 240 members at a time, in a tenth of the budget. Neighbors do the calling, so a page costs the watcher about 40 datagrams.
That shows a death, join or move within 30 s in a list of 4,000, and by the same pace within 5 minutes in one of 60,000, not 30. A simulated watcher of 1,600 sent 14 datagrams a second more, and the others 11 bytes each.
A sweep sees no restart. It rests while its gateway is busy, and a refused page makes no list stale, since a busy gateway's would be so for good.

**What is left.** There is no roll call for over 3,000 members on the default budget, nor of a member that asks for a spread of over 4 s, which is 1,400 watchers.
For 60,000 it would take 1,600 questions a second, against a budget of 320, and calling such a watch stale would be for good. Beyond the sweep, it rests on the notices: ten in about 25 s, and 18 in all.
The answers alone would be 1.7 Mbit/s, so no share of the budget closes that: members would have to sum one another up, in messages that 0.4.0 does not answer.
Two such designs were weighed, and neither was built. A digest that is passed along 128 members is lost 7 times in 10 on field links, and takes minutes on satellite links. With 120 members that each watch a stretch for the watcher, one of those restarts every 10 minutes of a rollout.
A conflict is told only by its own gateway, so the roll call sees it for half of the members.

**Tried in vain.** Asking whichever of two members had answered longer ago asked them all. Letting a roll call stand in for a sample made a mute watcher stale after over 4 s.
A sweep on 64 kbit/s took a quarter of the link, and its one run went stale once more, so narrow links have none.

**Test.** `TestOneOfACrowdDoesNotVouchLongForARangeThatHasDiedWhole`, `TestAChangeShowsInTimeThoughAllNewsOfItIsLost`, `TestAWideWatchShowsARestartThoughAllNewsOfItIsLost` and `TestNewsIsRepeatedForMinutesUntilItsSubscriberAsks`.
The sweep has `TestAWideWatchShowsAChangeThoughAllNewsOfItIsLost`. `TestAWatchThatIsTooWideForARollCallShowsARestartThoughAllNewsOfItIsLost` is expected to fail.
