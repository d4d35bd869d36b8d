# The fleet's health

**Problem.** A key rotation may go on only when every gateway has taken the last step, and the only way to know was to scrape all 60,000 over
their radios, or to run `fernmoor status ID` 60,000 times. The aim was one command, done in two minutes on the default budget.

**The arithmetic.** The asker may send 320 datagrams a second, and a batch takes three quarters of that.

| Design | Cost to the asker at 60,000 | Verdict |
|---|---|---|
| List the range, and ask each gateway | 60,000 datagrams, so 250 s, before any listing or retry | Too slow by arithmetic. Not built |
| Broadcast down the skip graph, and add up on the way back | About 30 datagrams | Not built. Every gateway holds state for it, one death loses a subtree, and "nobody is missing" would need a second proof beside the ranges' |
| Hand out pages to collectors that live there | Measured: 2,110 datagrams sent, 787 kB received | Chosen |

**Choice.** A collector lists 40 gateways with an ordinary range, asks each with an ordinary inquiry, and answers in one datagram. So the report is as
complete as ranges are, and a page that fails is simply asked of another gateway. The core only carries the question and the answer: two more fields in
messages that it had, a callback, and `Fulfill`. The rest is in `internal/runtime/health`, with no clock or goroutine, so the simulator runs the same code.

- **Every id comes back, grouped by what its gateway reports.** Counts and exceptions would be smaller, but a collector cannot know what is the exception: in
  the middle of a rollout, its page's majority may be the fleet's minority. All ids are 480 kB, which is 4 s of the link.
- **Where to cut.** Pages one after another would be 1,500 round trips of over a second, and cutting the id line evenly finds it nearly all empty. A collector's far
  neighbors lie at doubling distances by rank, whatever the layout, so it names three. The asker cuts there only while it has room for more pieces, since each cut leaves a page part empty.

**Measured** in the simulator on field links, with 2% of gateways on another version and no other load (`go test ./internal/runtime/health -v -gateways 60000 -seed 12`):

| | Answered | Time |
|---|---|---|
| Calm | 60,000 | 44.5 s |
| A fifth loses power 2 s into it | All 48,000 left, each once, and 12,000 named as silent | 56.6 s |

On 200 real agents in the middle of `make rollout`, the command took 4.1 s.

**Dead collectors.** One that dies at work is noticed only by its timeout. At first that was always 22 s, which the slowest page may need, and a survey of 600
through a storm took 26 to 69 s on four seeds. Spares come from pages already gathered, so they tend to die together. Giving only the first try 7 s left 11 to 54 s, and the first three tries 11 to 24 s.
