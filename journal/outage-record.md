# An outage record that says only what it saw

Since then, [a register](register.md) has replaced all that this page says of second names and of the order of retirements.

[The outage picture](outage-picture.md) of 56ad384 was tried as a utility's engineer would. Any local user could retire the whole fleet, with no log line and no way back. A gateway that
died, returned and died again while nobody watched kept its first date and reason, as fact. A watcher that booted two days behind dated deaths two days early for good.
One flipped bit made up a gateway, and with one of two agents cut off, `outage` and `status` called dark what `range` listed.

## How we know

`internal/runtime/ledger/truth_test.go` plays six gateways and a watcher against the truth: deaths, returns, pauses, deafness, restarts, boots, clock steps, full disks and six kinds of damage.
The core's watch is played, not run. The same play on the ledger of 56ad384, with each kind of check or fault switched on by itself, fails so many of 300 seeds:

| Switched on | Seeds that fail | With |
|---|---|---|
| Only that a date fits some outage of the gateway | 0 | |
| That it fits the present one | 298 | A false date or reason |
| Clock steps | 176 | The same |
| Damage | 51 | 44 losses without notice, 5 gateways that never existed, 2 false dates |

The first new ledger passed those 300 and failed 81 of 30,000. Some came from the play, whose two watches disagreed as the core's cannot, since they share one list. That was mended.
The rest were the ledger's. A correction of the clock was not saved if it held no gateway, or if nothing changed after a restart. A gateway that had died kept its place on a watch's list.
The gaps did not say when the first watching began. It now passes 60,000 seeds.

## Dates after a gap

Nothing can show that a dark gateway stayed dark while nobody watched, so each gap widens its date and takes its reason away. What was seen stays beside it, as `first`.
The price is that every restart of the watcher, and every `stale`, turns "power at" into "silent between". Sparing short gaps, or those in which the watcher
was only behind, would keep more dates exact. We rejected both by argument: a gateway can return and die within two seconds, reclosers do just that, and a watch gives only the first cause of a `stale`.

## The clock

Shifting all dates at a step would also move those of earlier boots, which were right. So a time of this boot is kept by the steady clock, and becomes a time of day when it is shown or saved.
The file marks such times and names the boot, so a correction also counts if the agent was stopped meanwhile. A clock that is never corrected in its boot stays wrong in the record.
A virtual machine that is paused with its clocks, and then set right, looks like a correction, so that boot's dates move by the pause.

## The file

A checksum on each line would have made 0.3.0 drop every gateway after a rollback, and a second file could not be replaced together with the first. So each line stays as it was, and its checksum follows on the next.
On real agents, 0.3.0 then showed every gateway, date and retirement. It takes the other lines for damage, and says for a day that something was lost. It has no place for gaps or the dates of retirements.

Checksums alone miss a file that is cut between two records, which had passed for merely old. Records are now numbered, and the first line counts them. After any damage no range vouches for anything, since a gateway's last record may be the one that is gone.
A deleted file had passed for a first start, so the empty file `outage.begun` now says that there was one.
`peers`, `fleet` and `runs` have one checksum each. 0.3.0 reads `fleet` exactly, so after a rollback it counts the fleet again.

A save used to build the whole file in memory, a loaded profile was held beside the watch's copy, and a list of the dark was built before it was sent. Now both are streamed.
This is the peak of a real agent that loads 60,000 gateways, finds them all dark and lists them, in one run each. The core's state for a live watch of 60,000 comes on top.

| Bytes in each name | 56ad384 | Now | File before; now |
|---|---|---|---|
| 0 | 45 MiB | 37 MiB | 5.1; 8.1 MB |
| 40 | 51 MiB | 42 MiB | 10.3; 13.2 MB |
| 230 | 106 MiB | 53 MiB | 33.1; 36.0 MB |

That state is 14.5 MiB, by a heap profile of the watcher with 60,000 played members. With as much ballast, a roster's, and a full batch, the agent peaked at 52.8 and 53.1 MiB with names of 40 bytes,
and at 63.7 and 64.3 MiB with names of 220. So the longest profiles are at the limit. No real fleet of 60,000 was watched.

A whole save takes 74 ms where it took 22, but locks the ledger only for 64 KiB at a time.

## The right to change it

| Option | Verdict |
|---|---|
| Only the token | The default agent has none, so nobody could retire anything |
| A secret in the data folder | It shows the right to read, and puts a secret where there was none |
| The caller's user id, from the socket | Linux only, and a proxy would lend its own |
| The client makes a file in the folder, and the agent removes it | Chosen. Its name is a hash of the request and a random word, so a false agent that names the real folder gains only what the user meant to do |

## Several agents

An agent's list of the dark cannot show that a gateway is up: it may never have known it. So what one has as dark and another does not is looked up at all of them, which is the rule of `range` and `watch` itself.
Agents that agree cost no lookup. A district behind a cut costs one each, and `status PREFIX` looks up all that are silent, at the [pace of a batch](../docs/benchmarks.md#ways-in).
A first version dated a death beyond a cut by the cut, whenever the far agent had only "between" to offer. Such a date now runs to the later of the two.
`Picture` is still one agent's, since it has counts and not ids.
