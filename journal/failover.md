# Several agents, and several addresses

**Failing over.** A frozen agent still accepts connections, so trying agents in turn spends the whole timeout on the
first. Asking all at once multiplies the fleet's load by their number. The client gives each a head start of at most a
second, then asks the next as well, and starts with the last winner from then on. With the first agent stopped by
SIGSTOP, `fernmoor lookup` took 0.77 s and `fernmoor lookups` 2.0 s.

A not-found from a cut-off agent is the answer that a second agent is there for. So answers are ranked: sure, cut off,
retry, failure. Only a sure one ends the search.

**The token on plain loopback.** Opening the API to a control center used to put TLS and a token in front of the
gateway's own programs too. Beside a TLS address, plain loopback is now exactly the default API, without the token. Asking
for it there would be stricter, but would still break those programs, which is the only reason to have both. Whoever wants
other local users kept out lists no plain address. The log says what each address needs.

**Caveats in the result, not the error.** `Silent` and `Partitioned` could have been fields of a not-found error type.
Then `err == ErrNotFound` would go on working in every test and fail in the first storm.
