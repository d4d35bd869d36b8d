# Feeders that do not fit a DNS datagram

**Problem.** Timing the same questions through Go, HTTP, DNS and the program (`BenchmarkWaysIn` in `internal/ways/cli`)
showed one gap above the 1 ms that a way in may add to a feeder. A truncated answer made the client ask again over
TCP, so the fleet listed the feeder twice. On field links that doubles the wait and the datagrams.

**Options.** Medians on 512 gateways over loopback, one run before and two after, on a shared machine.

| | Feeder of 32, SRV | Added to the Go call | 512 gateways | Added |
|---|---|---|---|---|
| List twice (055fdb5) | 2.54 ms | 1.65 ms | 11.5 ms | 4.3 ms |
| Remember the size (6e63986) | 1.42, 1.43 ms | 0.56, 0.64 ms | 5.8, 5.9 ms | none |

Two others were not built. Keeping the answer for the TCP query would serve a list that is older than the request.
Truncating every feeder query unasked would shut out clients without TCP, even for a feeder of three.

**Choice.** Remember for a minute which questions had big answers, and send those to TCP without asking the fleet.
Only a size is kept, so a wrong note costs a TCP connection and never a stale address. The benchmark repeats its
question, as polling software does. The first query for a big feeder still lists it twice.

# Reading queries

The library's server starts a goroutine for each datagram, spins when `accept` fails (a whole core, measured with no
descriptors left), and answers a TCP connection in order. Its hooks can change none of these, so the package has its own
two read loops and uses the library for messages. Running a connection's queries at once turned a burst, which used to be
slow, into refusals. So over TCP a query waits for a slot, and asks a busy gateway again within its 3 s.
