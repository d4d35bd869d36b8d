# Should a new authority draw its network's name?

**The problem.** Every fleet has the name `fernmoor` by default, so a bench has the fleet's, and [its spares can bring its ids](bugs/n-spares-spread-their-bench.md). The plan was for `authority init` to draw a name, without ever splitting a fleet.
It was not built. This is an argument, with no measurement.

**It would split a move from a key.** The manual's steps are `authority init --dir ca`, and then a restart of each gateway with its credentials and its key file. The authority's machine knows nothing of the fleet, and an agent takes its name from its certificate.
So each gateway would leave the fleet at its restart. The fleets of `TestAnAgentThatHasNotMetItsFleetEndsNoKeyFile` and `TestAKeyFileIsNotEndedUnderAGatewayOfAnotherAuthority` are made so.

| Way around | Why not |
|---|---|
| An agent with a key file keeps the default name | One with only credentials, which may join during the move, cannot know. Nor can any after the file is removed and its disk lost, or after a rollback to 0.6.1 |
| The agent refuses credentials that differ from its folder's name | The move then stops with an error, where 0.6.1's steps worked. A new gateway has no folder. And a spare from a bench with another name, as the manual advises, would not start |
| The agent tries both names | The name decides a gateway's bits, its keys and its files. A bench could then be joined again |

**It would gain little.** A bench that shares the fleet's authority would share the drawn name. One with its own authority [is told apart already](bugs/r080-bench-with-another-key.md).

**What was done.** The same split could already be had with `authority init --network`. An agent that has credentials and a key file, and no `--network`, now stops with exit 2 if its folder's roster is of another network.
