# A lookup denies the gateway of an isolated agent that is busy

Status: fixed.

**Found by** the tester that checked a record of requests on the last fixes, on real agents.

**How it shows.** An agent has no link, and its other clients ask it 120 lookups a second. A lookup of its own id, through it and a healthy agent, was not found in 16 tries of 24. With no other clients it always is found. No other gateway reaches it.

**Cause.** By reading: the client passes over an isolated agent after 0.7 s, and a refusal for overload puts the next attempt later than that. Only ranges then ask it about its own gateway (`askIsolated`).

**Fix.** Lookups and far statuses do so too, and a denial becomes that agent's retry.

**Cost.** One more request to that agent, for its own id only.

**Tried in vain.** Nothing.

**Test.** `TestALookupIsNoDenialWhileAnIsolatedAgentIsTooBusyToFindItself`.
