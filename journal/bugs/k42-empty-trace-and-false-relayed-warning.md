# A trace had no path, and dual-stack fleets warned `relayed`

Status: fixed.

**Found by** models testing the core and checking a record of requests, on real agents.

**How it showed.** About 4 in 1,000 traced lookups of a restarting gateway were found with no path. Gateways with two addresses warned `relayed` for minutes, with no block.

**Cause.** A query that comes back to its origin starts its path anew, and a keeper added the target only to a path that was not empty. A relay was kept for a peer's second address, whose test was answered from its first.

**Fix.** The origin ends such a path with the target. The answer to a test ends the relays to all of that gateway's addresses. One that is still needed is learned again from the next relayed datagram.

**Cost.** None.

**Tried in vain.** Having the test name the address that it went to worked too, but needs both ends upgraded, and lengthens every test.

**Test.** `TestATraceOfAGatewayThatIsRestartingEndsWithIt` and `TestARelayIsGivenUpWhenTheTestIsAnsweredFromAnotherAddress`.
