# Answering 5,000 ids from one gateway

The pace stands. Since ranges came to call each member from the origin, a batch only looks ids up: with ranges, 5,000 ids took 20 to 33 s in the simulator, and without them about 12 s.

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

## Ranges no longer pay

**Problem.** `fernlab waits` showed 4.1 s for a batch of 100 scattered ids among 1,000 processes, where one lookup takes 0.14 s. The batch began by guessing that gaps were
small, and listed 700 to 1,700 gateways before it had learned better. The simulator then showed worse. Since wire 4 the origin of a range calls each member itself, a datagram each,
so a range lists about 230 members a second and no longer 1,200.

**Options.** Simulated seconds on field links and the default budget, one run each.

| Way | Fleet | 100 scattered | 5,000 scattered | 5,000 adjacent |
|---|---|---|---|---|
| Learn the gaps from pages (d4c91b0) | 8,000 | 8.8 | 33.0 | 20.2 |
| Count each gap in the roster (a2643cc) | 8,000 | 0.9 | 28.7 | 24.9 |
| The same, for runs of 4 with no stranger | 8,000 | 0.9 | 21.3 | 24.7 |
| Lookups only, in id order | 8,000 | 0.7 | 14.6 | 14.8 |
| Sorted first by 2, 3, 4 or 6 of the id's bits | 8,000 | 0.8 | 10.5, 12.6, 11.9, 14.0 | 9.9, 11.5, 11.3, 14.3 |
| By 1 bit, with at most 1.4, 1.6 or 2 budgets started a round | 6,000 | not run | 13.0, 11.8, 10.6 | 13.5, 11.9, 11.0 |
| **By 1 bit, with 1.5 budgets (6943fc5)** | 60,000 | 1.0 | 12.1 | 13.2 |

The first three rows are from before the range fixes of d88e0ef. After those, at 6,000, the roster's way took 26.4 and 22.3 s.

**Wrong guess.** That exact counts would mend it. They mended the small batch, but a lookup now beats a range even where every member is asked for, since lookups share datagrams and calls cannot.

**Choice.** Lookups only, which took 200 lines away, and profiles now cost nothing more. The faster orders and paces had 1 or 2 of another client's 110 lookups refused in most runs, hence one bit and the cap.
**Worse:** all 60,000 ids take 135 s (46 s on a budget of 128), where wire 3 took 45 s (15 s). Two of the other client's 1,353 lookups were refused in that run.

**Since overtaken in part.** Ranges were made faster afterwards: at 1214cb2 one page lists 1,000 gateways in 0.9 s. Among 1,000 processes a batch of 100 now takes 0.85 s (was 4.1), but one of 5,000 ids,
of which 4,000 are absent, takes 12 s (was 5.6). So grouping dense ids by the roster (a2643cc) would probably win again. It has not been measured on the faster ranges.
