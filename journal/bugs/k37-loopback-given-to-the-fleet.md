# The fleet gave 127.0.0.1 as a gateway's address

Status: fixed.

**Found by** a model testing the core on real agents.

**How it showed.** A second gateway on a machine had the first as its seed, by loopback. Lookups from all other machines then gave `127.0.0.1` for one of the two, for good.

**Cause.** A gateway settled on whichever of its two addresses came back first. Views took loopback like any other, and the neighbor on the same machine relayed for it, so it never failed.

**Fix.** A gateway that has learned another address never goes back to loopback, and states the other to those that call by loopback. One with a neighbor on another machine holds nobody at loopback, so no view or answer has it. A fleet on one machine works as before.

**Cost.** A gateway that listens only on loopback can no longer join a fleet of several machines. It warns `unreachable_address`.

**Beside 0.4.0.** Its agents can still settle on loopback, and no others did. Of 18 machines with two gateways, 8 gateways did so in 2 fleets of 0.4.0 alone, and 7 in 4 fleets that were half 0.4.0.

**Test.** `contact/confined_test.go`, and `TestLoopbackIsAnAddressOnlyUntilThereIsAnother`.
