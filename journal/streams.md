# Streaming a range

## The problem
When a feeder tripped, the agent had heard its survivors within 0.5 s, and the client waited 4 to 9 s for the verdicts on the dead.
With `include=profile` the lookups began only after that, so a page could be `complete` with one survivor of six, which only `next` gave away.

## Choices
| Question | Chosen | Other options, and why not |
|---|---|---|
| How the core streams | `Partial` answers through the same `deliver` as the last | A callback of its own would have needed the marks of a partition a second time |
| Who sends survivors ahead | A collector or helper, if the query asks | Always, as the prototype did: plain ranges would pay for what they cannot use |
| Where those words go | Beside the proof | Into it, as the prototype did. By reading, an origin that later searches alone would not call those members, and so lack their covers. Each early report also put off its next hand-over. Not measured |
| When `waiting` comes | After one route and one call, or 1 s | At once: every line twice, in a calm feeder too |
| When `down` comes | On the terms of a complete range, for that id | Only with the verdict: one slow death would hold up all the others |
| Profiles | A `Detail` that stays with each word | The `Profile` field has room for one member, and cannot say "not asked" |
| One that was `waiting`, and lacks the tag | A fourth state, `untagged` | `up` would have a program call a gateway that it filtered out. No line would leave it waiting |
| Tags with several agents | The client filters | An agent that filters can hide a twin |
| What the lab streams | Every second range | All would leave pages untested, and a flag would leave streams so |

A hop of release 0.5.0 drops the request for details, and a member of it gives none. Those members are looked up as soon as they have answered, which no longer waits for the dead.

## Profiles on a narrow link
A collector sends 10,000 bytes in 100 ms, and the queue of 64 kbit/s holds 1,600. So there profiles are still looked up. This lists 160 gateways with profiles of 210 bytes, in attempts of 3 s.

| Form | Result |
|---|---|
| Release 0.5.0 | All, in 18 pages |
| Look each up as it answers, 64 at once | 9 in 98 s. The lookups starved the list |
| The list first if it is longer than a feeder, and a window that fits the link | 56 and 47, and then the last 57 never: they counted as a feeder, which must come whole |
| And a page may end early if the link, not the dead, used its time (kept) | All, in 7 pages |

So a feeder can still come in two pages, but only where no number of retries could bring it in one.

## The client's rule of agreement
It was written in `gather`, `settled` and `weigh`, and once more in `dissent`. All four, and the stream, now fill in a `tally`. They still differ in which agents they need, which is a parameter.
The client still imports the core, through the root package's types. Moving those would turn every public type into an alias, which `go doc` shows without its fields.

## Figures
Until a stream's client knew all of a damaged feeder's survivors, simulated with attempts of 3 s:

| Scenario | Seed | p50, s | p99, s | p99 with a shorter pause |
|---|---|---|---|---|
| `storm-scattered`, 4,000 | 7101 | 0.36 | 1.06 | |
| | 7103 | 0.36 | 1.15 | 1.21 |
| `mixed-storm`, 1,000 | 7101 | 1.53 | 5.8 | 5.5 |
| | 369182 | 1.65 | 5.8 | 5.7 |
| | 7103 | 1.24 | 5.3 | 4.8 |
| The same, while false vetoes held up 3% of all requests | 7101 | 1.6 | 5.7 and 6.9, on two builds | 6.6 |

The slowest are satellite feeders whose first attempt ran out, so that the second began anew. A collector waits one call's time for more survivors before it sends.
The last column caps that at 0.2 s ([the patch](patches/streams-shorter-pause.patch)). It looked better, but [two later runs](openers.md#a-shorter-pause) did not bear that out, so it stays out.

A calm feeder at 4,000 took 363 ms at the median, as before. [Openers that call](openers.md) have since shortened that.

One of the prototype's seeds gave up four times as many. Here `mixed-storm` with seed 7101 gave up 171 with streams and 165 without. While the false vetoes lasted, it was 1,737 against 1,508.
