# A client's watch misses the restart of an isolated agent's gateway

Status: fixed.

**Found by** a model testing the client with several agents.

**How it showed.** The gateway stayed `up` with its old boot number until the heal.

**Cause.** An isolated agent's stream lists nothing, so the client knows its gateway only from lookups. Those carry no boot number, and the client kept the last one.

**Fix.** An agent's status states its `boot`. The client asks an isolated agent for that anyway, and takes it with each lookup, so within 10 s. An agent of 0.5.0 states none.

**Test.** `TestAWatchShowsTheRestartOfAnIsolatedAgentsGateway`.
