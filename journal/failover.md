# Several agents, and several addresses

## Problem

At 8ef3dc8 the client gave each agent a head start of a second, took the first sure answer, and had three copies of that
logic. But not-found means "not in my part of the network", so one agent's sure answer says nothing of another's part.
`fernlab failover --brief` with that client, on 200 processes, reported 37 living gateways down when a fifth was cut off with one of its agents.

## Options

| Option | Verdict |
|---|---|
| In turn, with a head start (8ef3dc8) | The least load, and the figures below. Even with negatives confirmed at the others, a frozen first agent holds up every find by the head start |
| All at once, and wait a second for the rest | Wrong. An agent that needs 2 s to find a gateway on a slow link looks like a frozen one, and the other's denial wins. Not built |
| All at once, and wait for all | One frozen agent makes each negative answer and each page take the whole timeout. Not built |
| All at once, and wait for those that are shown to be at work | Chosen |

Each agent now carries all of a client's requests, so the fleet's load from that client is multiplied by their number. The client's
capacity is unchanged: it is one agent's budget, as before.

| The command, with 20 real agents on loopback, one run each | 8ef3dc8's | Now |
|---|---|---|
| First agent frozen: found; a batch of two | 0.77 s; 2.0 s | 0.02 s; 0.02 s |
| First agent frozen: not found; a range | 0.76 s; 1.0 s | 0.84 s; 0.91 s |
| One frozen, the other without a link for 5 s | exit 3 after 30 s | found in 5.2 s |
| Four cut off with the second agent: a lookup of one; the whole range | not found; 16 of 20, exit 0 | found; 20 |
| 20,000 ids over 1 Mbit/s, shared by both directions (2 agents) | exit 4 after 3 s | 14 s |

## How it works

`client/panel.go` retries at each agent by itself, and has the one rule: presence stands on any agent's word, and absence once each has said so or is no longer awaited.
`client/pulse.go` decides the latter. A frozen, a deaf and a searching agent all leave a request unanswered, but their `/v1/status` differs. It is asked only
once an answer has waited 100 ms, and what it showed is kept for 2 s, so that a frozen agent delays only the first of 235 pages.
The slower agent's request is left a second to finish, since hanging up would cost a TLS handshake for each lookup.

A watch follows all streams (`client/roll.go`). The hard case is an agent that is stale while another denies. If it has lost its link, the denial should stand at once.
If it was cut off along with the feeder, it is stale for a few seconds and still reaches it. The text of `stale` could tell these apart, but is no interface. So the client looks
the gateway up, by the same rule. It does the same before it acts on a denial that is over 5 s old, which a heal may have outdated.

## What went wrong on the way

- The first version kept an agent that had been silent out of the count for 2 s, so that what it knew before a freeze would not raise the dead. That also let the other agent's denials
  pass unchecked. A random play of agents that stop, start and go stale found it in 2 of 3,000 seeds. Its old words are now distrusted, but it is waited for.
- With the test tightened to 1 s after a start, 4 of 3,000 failed: a refused connection counted until the next attempt, up to 1.25 s later. An answered probe now ends that. 6,000 seeds pass.
- To close vanished watchers we set `TCP_USER_TIMEOUT` on the listener, and ignored the error. Go listens with Multipath TCP by default, which refuses that option. The test, which
  drops a real socket's packets, caught it.

## On 200 processes

`fernlab failover` passed on seeds 1, 11, 12, 13 and 21, the last at f113949, on a 32-core virtual machine that other jobs overloaded several times over.
The list was true 3.5 to 8.3 s after the storm, and neither the cut nor a restart brought any `down`. With the first agent deaf, a death showed in 3.7 to 3.8 s
in four runs, and in 6.9 s in one, which was not traced. In eight more trials at 60 processes it showed within 0.2 s of the later of the deaf agent's `stale` and the other's own `down`.

Go 1.26's race detector can crash on these tests' fake timers. With `GOMAXPROCS=1` it runs them, and finds nothing.

## Limits

An agent that is off for over a second reaches nobody, so what only it reached is reported down. Holding that back is what `--down-after` is for.
An agent that is working but refuses for the whole timeout makes each negative answer take that long. It then ends as [a retry](bugs/k10-second-agent-passed-over.md).

`silent` stays a list of objects, as 8ef3dc8 released it. Plain ids would have broken every client that reads it. An id with no known address has an empty one.

## Other choices

**The token on plain loopback.** Opening the API to a control center used to put TLS and a token in front of the
gateway's own programs too. Beside a TLS address, plain loopback is now exactly the default API, without the token. Asking
for it there would be stricter, but would still break those programs, which is the only reason to have both. Whoever wants
other local users kept out lists no plain address. The log says what each address needs.

**Caveats in the result, not the error.** `Silent` and `Partitioned` could have been fields of a not-found error type.
Then `err == ErrNotFound` would go on working in every test and fail in the first storm.
