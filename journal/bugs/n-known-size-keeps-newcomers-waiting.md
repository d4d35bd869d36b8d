# Newcomers that knew a size never gave their seeds up

Status: fixed.

**Found by** a model testing its fix for clones.

**How it showed.** In the simulator, newcomers with `expect_gateways` or a cloned count, whose seed was dead, never founded a fleet.

**Cause.** Only a gateway that had no size could give its seeds up.

**Fix.** A newcomer's size counts only once it has joined.

**Cost.** None.

**Test.** `TestNewcomersThatExpectASizeFoundAFleetWithoutTheirSeeds`.
