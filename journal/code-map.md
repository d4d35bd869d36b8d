# A map of the code

This page and [the finer rules](finer-rules.md), unlike the others, describe the present code. [How it works](../docs/design.md) explains the design, and [core-layers](core-layers.md) why the core is divided so.

## Packages

A test holds imports to pointing downward in these lists.

| Package | Job |
|---|---|
| `cmd/fernmoor`, `cmd/fernlab` | Flags and wiring |
| `internal/lab/run/...` | Making and playing scenarios: generator, simulator, process fleets |
| `internal/lab/judge/...` | Records, checker, reports, chaos, model check |
| `internal/lab/measure/...` | Benchmarks, costs, rooflines, scoreboard, studies |
| `internal/ways/...` | The agent, commands, audit, forwarder, list of outages, steps of replacing an authority, HTTP, DNS and status page |
| root package, `client` | What other Go programs import: an embedded gateway, and the client of an agent |
| `internal/runtime/...` | Socket, clock and disk around one core, and the loops that serve many |
| `internal/runtime/recorder`, `keeper` | What is saved when, whose the data folder is, and when a decision is confirmed. Like the core, [they have no goroutine, lock, clock or file](recorder.md). `node` drives them, and so does `lab/run/recorded` in the simulator |
| `internal/runtime/watches`, `outlet`, `seat`, `resolve`, `clock` | Events for readers and the outage list; the socket and its uplinks; waiting for that and for timers; names of seeds; the machine's clocks |
| `internal/runtime/why` | What a gateway remembers of the lost and the refused, and [the weighing of that](why.md) |
| `directory` | The public requests, answers and errors. It imports nothing of the core, so neither does `client` |
| `internal/protocol/...` | The core: a state machine with no goroutine, lock, clock or socket |
| `internal/base/...` | Small utilities |

Each package of the core owns its state and recovers from junk in it. It calls those above it only through an interface.

| Package | Owns |
|---|---|
| `gateway` | The wiring, and the API that a driver calls |
| `leaf`, `host` | The whole core of [a leaf](leaves.md); the part of a member that serves leaves |
| `leafwatch`, `leafsearch` | The leaves in watches; in lookups and ranges, with their rule for not-found |
| `leafkey` | The key that a leaf and a host with certificates have with each other |
| `leaflist`, `hostid` | Who the hosts are and which ids are leaves; which hosts serve a leaf |
| `watch` | Watches, at both ends, and the callers who make roll calls for them |
| `census`, `inquiry` | How much of the fleet is in reach; a far gateway's status |
| `search` | The searches of origins, keepers, collectors, ferries, and neighbors that search for another |
| `route` | Each query's next step |
| `keyring` | Revocations, and the group key with its exchange |
| `merge` | Word of another fleet that has just been met |
| `join` | Acknowledgement, the founding of a fleet, and word of silent seeds |
| `tenure` | The rule for not-found, and the place that it starts from |
| `veto` | What keeps a gateway behind a block from being denied. Each job is a type: `Leases` (vetoes by name), `Maydays`, `Bridge` and `Crossings` (the two ends of a testimony), `Signs` and `Holds`, `Holes`, `Detours` and `Ties`, `Inquests`, `Arrivals` and `Thrift`. All rest on `Load` |
| `roster` | The fleet's ids: bulletins, gossip, pulls, and the outward build of a new fleet's |
| `register` | Tables that every gateway has a copy of: the retirements, and for other packages the revocations and leaves |
| `proof` | Signatures on what leaves the port, and messages that wait for one |
| `reply` | Reports on their way to origins |
| `known` | Neighbors and hints as one list |
| `exchange` | The Sync message, which carries probes, echoes and views |
| `contact` | Candidates and twins |
| `detector` | Probes, alarms, suspicion and verdicts, and the allowance that a gateway states |
| `overlay` | Neighbors, hints, and the rule as a pure function |
| `peer` | One neighbor's allowance, and the trial that it times |
| `pacer` | The budget, and estimates of the link |
| `session` | Keys, datagrams, relays, the gateway's own address, and how far addresses reach |
| `base` | Time, sides, challenges, lists of ids that lapse, counters and warnings |
| `credential` | Whom a certificate names, and what it has signed |
| `safety` | Every wait that a denial rests on |
| `wire`, `skipplus` | The format of datagrams; ids, bits and the SKIP+ walk |

## A lookup

[This text scenario](../internal/protocol/search/testdata/dead-lookup) looks up a gateway that has just died. Paths are under `internal/protocol`.

| Step | Code |
|---|---|
| The origin starts a search, and sends a query | `search/admit.go` `Lookup`, `search/ask.go` `askAbout`, `route/launch.go` `Launch` |
| It climbs through kin. One that knows the address sends it there, and nothing comes back | `route/route.go` `seek`, `climb` |
| The origin asks again, *in doubt*, so the query ends at a neighbor of the subject | `askAbout`, `route/route.go` `refer`, `end` |
| That holds the subject, which is a veto. It keeps the query, and tries the subject | `tenure/tenure.go` `Judge`, `search/search.go` `adopt`, `search/keeper.go` `tellPending` |
| Others try too. Views drop the subject, and the verdict comes | `detector/helpers.go` `call`, `tenure/events.go` `Removed` |
| No veto is left, so the keeper denies it | `search/keeper.go` `keep`, `search/serve.go` `tell` |
| The origin answers not-found | `search/report.go` `hearResult`, `search/serve.go` `answerOf` |

## A range

This feeder has [just lost four of its seven members](../internal/protocol/search/testdata/damaged-range).

| Step | Code |
|---|---|
| The origin picks a few ids from its roster, and asks their kin for them | `search/range.go` `planRange`, `search/opening.go` `drawOpeners` |
| A survivor gives its word, the stretch around it that its tenure shows empty, and the others' addresses. Those are called, by it or by the origin | `route/speak.go` `speak`, `route/fanout.go` `callFor`, `search/report.go` `hearWord`, `search/ask.go` `pursue` |
| Nobody has tenure for all of the *hole* that is left, so other rosters are asked who could be in it | `search/range.go` `askAboutHoles`, `route/speak.go` `tellRoster`, `search/report.go` `hearRoster` |
| Each of those is looked up, and denied as above | `askAbout` |
| Meanwhile a stream is told who has answered, and who is waited for | `search/stream.go` `stream`, then `listing.go` in the root package |
| No gap is left, so the origin answers | `search/proof.go` `result` |

Later, the survivors beside the hole have tenure for it, and their words are enough.

## Terms

Besides the terms of [the glossary](../docs/glossary.md), and those that [the finer rules](finer-rules.md) set in italics, the code and [the wire format](../docs/wire-format.md) use these.

| Word | Meaning |
|---|---|
| Allowance | How long a gateway has asked its neighbors to wait for it |
| Audit | The pass, about every 8 s, that derives again all state that can be derived |
| Boot | A random number for one run of a gateway, drawn again after a stall of 20 s or a step of the clock. The API's `boot` is the code's `Run`, which stays |
| Bulletin | The new ids that go down the roster's tree |
| Bundle | One report for many origins, which one of them passes on |
| Caller, passing | A stranger that sent a Sync; one that a hub has passed on unanswered |
| Candidate | A pointer that is not a neighbor. Status calls it *temporary*, unless it is a seed or lost peer |
| Challenge, cookie | The random number that is echoed; one that can be checked without being stored |
| Collector | The gateway that makes one search for all who ask for a range |
| Courier | The part of `contact` that hands candidates off |
| Cover | A stretch of a range in which only known ids can run |
| Delegate | The collector or neighbor to which an origin has handed its search. `search` calls the neighbor's role `helper` |
| Crossing | Word, through a *bridge*, of a gateway that this one has tried in vain. The bridge's dated *testimony* makes it proof of a block |
| Duty | What is owed to a candidate, from least to most: rumor, caller, passing, hearsay, held |
| Edge | How far a neighbor has got in holding this gateway in turn |
| Flank | The living gateway on one side of a hole |
| Fragile | Jammed lately |
| Hand-off, heir | Giving a held candidate to a neighbor; that neighbor |
| Held | A candidate that may be the only link to its gateway |
| Hint | One pointer in a neighbor's view. It is *shunned* for 4 s after failing to answer |
| Hole | A stretch of a range for which nobody has tenure yet |
| Hopeful | Said of a search that takes members to vouch again for the stretches that they last did |
| Hub | A gateway with more callers or candidates than it can answer |
| Keeper | The last hop of a query, where it waits. It is not the package `runtime/keeper` |
| Kin | The gateways that share the most leading bits with an id |
| Knock | A slow try of a seed or lost peer |
| Lavish | Said of a search that may send copies and ask for receipts |
| Lobby | The queues of new requests |
| Opener | A member that a range's search asks first, and for the others' addresses |
| Referral | A pointer that a stranger is told to try next |
| Rumor, hearsay | A candidate from the view of a neighbor that is gone; one from a living view or a referral |
| Shattered | Said of a gateway with a quarter of its neighbors silent |
| Stable set | All of a gateway's neighbors |
| Standing | The message that follows each Sync to a neighbor. It is not `tenure.Standing`, the result of judging an id |
| Side link, confined | A network of this machine that is narrower than the one with its gateway's address; said of a gateway that has no address but there |
| Swamped, weak | Said of a gateway that cannot try all its neighbors in time; that, or has a slow link |
| Tie | A block that is proved to have life behind it. The file `tie` and `join`'s use of the word are older, and mean a gateway whose seed is silent |
| Train | The burst of probes that measures a link |
| Twin | Another running gateway with the same id |
