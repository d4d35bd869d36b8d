# Confirming a decision

## The problem

`--retire` exited 0 once the agent's own disk had the decision. If that disk was lost before the decision had spread, so was a confirmed decision: [r009](bugs/r009-emptied-folder-and-a-crash.md).
`revoke` already waited for other disks, by its own rule in `node`.

## The rule

`recorder.Confirmation` asks witnesses, with the Inquiry that `revoke` used, until enough say that their disks have the change. A revocation needs most neighbors, and no cut. A retirement needs one other machine, on either side of a cut.

| Question | Choice | Why |
|---|---|---|
| What proves it? | The sum of the witness's stored entries in the request's range equals one that the asker has held since | The sum of the whole table would never match while two centers keep deciding |
| An equal digest, beside 0.6.1? | No | It proves only memory. 0.6.1 saves others' decisions up to 5 ms an entry later, which is minutes for a full table |
| Who is asked? | Two neighbors of the highest levels, and twice as many every 400 ms | Each rewrites its whole file. The highest are the farthest |
| If all neighbors are rows of the same process, or run 0.6.1? | Also the last eight other gateways that were heard | Two upgraded centers then confirm each other |
| What is another machine? | Another process | Test fleets share one machine and one disk, so neither a boot id nor a device would do |
| A request that changes nothing? | It confirms its range all the same | Otherwise a repeat after exit 3 would exit 0 with one disk |
| Has this disk ever caught up? | An empty file, `unfetched`, from a folder's first start until it has | A roster is saved after a second, and a large register can take minutes. Marking the caught-up instead would refuse every folder of 0.6.1 |

A fleet confirms alone only if its roster has no id beyond the process. "All others are retired" was rejected: a center that is cut off alone could retire the whole fleet, and exit 0.

## The price

A center that is cut off alone, or that is the only upgraded gateway it hears, exits 3. A decision takes two round trips and a sync longer.

Among 16 agents on loopback, on a busy machine, the command took this long. Each build ran three times, in turns.

| | 0.6.1 | Now |
|---|---|---|
| One id, median | 20 to 25 ms | 32 to 34 ms |
| One id beside 6,400 others, median | 34 to 42 ms | 61 to 63 ms |
| 6,340 at once | 0.33 to 0.42 s | 1.2 to 1.4 s |

On slow links a large range will not be fetched within the time, and exits 3 until it is repeated. That was not measured.
