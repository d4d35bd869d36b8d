# A crowd for a far feeder was refused for as long as it asked

Status: fixed.

**Found by** the independent check, on mixed links. A model traced it. The lab hid it, since its client gave one attempt all 10 s: 4 refusals, against 446 with attempts of 3 s.

**How it showed.** With no fault, 291 of 2,500 clients that asked for a feeder behind a satellite were refused for 10 s.

| Cause | Fix |
|---|---|
| The whole crowd went to one collector, which could be on a radio | Queries go [around the slow](k20-popular-gateway-on-a-narrow-link.md) |
| A search that had found the members silent ignored their call for more collectors | It follows that |
| The collector changed only after 5 s, so each retry repeated the attempt that had failed | An origin remembers a range that ran out of time, and its retry asks two collectors at once (`search/retry.go`) |
| A lost hand-over to a neighbor cost the whole attempt | It goes twice |
| A limit of over 256, as DNS uses, kept a feeder from collectors, so each query called every member. A model testing the clients found this | The size of the page decides, not the limit |

**Cost.** Two more queries for a retry. In the simulator, with the check's fleet of 1,000 and seeds 2498108, 27701 and 1, nothing was refused for 10 s in the calm, and none of the living evicted (1b308e1).

**Tried in vain.** Retries that ask a new collector each time, and call the members as well, kept a feeder on radios from ever recovering. We did not trace that, but each collector calls every member.
So a retry keeps to three names, or to those that the crowd uses anyway, and leaves members alone once they have said that they are crowded.
Drawing each retry's collectors afresh, with the same first hop, failed 55 second attempts in 20 seeds of the test. Taking them in turn, by other first hops, fails 11.

**Test.** `sim/farfeeder_test.go`. `fernlab chaos --attempt 3s` now searches with such clients.
