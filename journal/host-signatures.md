# How an origin knows that a host has spoken

[Any member could pass for a host](bugs/s-member-passes-for-a-host.md). Only the last way below was built. The other figures are estimates, from about 20 µs to sign and 50 µs to check.

| Way | Why not |
|---|---|
| Sign every Tell | A center with 20,000 lookups a second would spend a core or two on checks |
| A key for each pair of origin and host | It is the cheapest in use. But each host would keep 60,000 keys, and the Ask would need a tag too, or a forger could order an answer for a later ticket |
| Sign only for watches | A member could still have any id found |
| **Sign for watches, and the first word on each leaf for lookups** | Chosen. It gives leaves what members have: a forger can only repeat that a gateway runs which the origin has found before |

## Hosts that do not sign

A fleet must roll from the preview of 0.7.0, whose hosts sign no Tell. So a forger would claim to be such a host.

Remembering which hosts have signed was the first idea. It fails for an origin that starts while the host is off, and it refuses a host that is rolled back.

So the old host must prove that it is old, with what it already does: it signs any token that it is sent. Later releases refuse to sign tokens with a certain beginning. A signature for one shows that the run is of that preview, and stands for up to two minutes.

## Telling leaves of a revoked host

| Way | Why not |
|---|---|
| Send leaves all revocations | 80 bytes each, for 80,000 leaves |
| Hosts pick out those of hosts | A revocation names only a number. A host that has never met the stolen one, or has restarted, cannot tell |
| **A leaf names the certificates that it has met** | Chosen. That adds 20 bytes for each host to a full Hold, and nothing to a keep-alive |
