# Answering 5,000 ids from one gateway

**Problem.** A control center that asked 5,000 ids at once had 96% refused. At a datagram a lookup, the default budget
needs 18 s for them and leaves nothing for anyone else. The target is 15 s.

**Options.** Simulated seconds for 5,000 ids of 60,000 on field links, seed 1, from `BenchmarkBatch`.

| Way | Core | Scattered | Adjacent |
|---|---|---|---|
| Ranges wherever a gap holds up to 8 strangers (e096e46) | A report from each member | 18.5 | 13.2 |
| Lookups only, in id order | The same | 8.5 | not run |
| Lookups only, in id order | Merged reports | 9.7 | not run |
| Ranges wherever a gap holds up to 1 stranger (d5e7068) | Merged reports | 9.5 | 4.6 |

**Wrong guess.** That lookups could not reach the target, so that ranges should be used wherever they save requests.
Lookups that start together share datagrams to their first hop, and reach over 500 a second. A range lists about 1,200
members a second, so it pays only where at most every other member is a stranger.

Ids do not show where that is, since the fleet is itself sparse in 64 bits. The batch learns it from its own pages, for each
bit at which two neighboring ids part, so a file of whole feeders is asked by feeder and a random sample id by id.

**Pace.** A fixed rate cannot know how well queries pack or what else the gateway is doing, and backing off only when
refused gets the gateway's other clients refused too. So a batch reads the gateway's own counters each round. Held to the budget
alone, it swamped a 64 kbit/s radio: 38 of 600 ids ended in retry, and 25 of another client's 143 lookups were refused. Held
to the believed link rate, from a small first window (7dbdf53), none were. That costs about 2 s on a fast link.

**Real sockets.** 5,000 gateways in one process and one agent, all on field links, before that last change, twice each:
5.0 and 5.3 s through HTTP, 5.0 and 5.7 s through `fernmoor lookups`, 8.5 and 9.4 s with profiles. `fernmoor range 0/0`
took 22 s, and 55 s with profiles, since it waits for each page before it asks for the next.
