# The first gateway of a second machine never joined, and gave 127.0.0.1

Status: fixed.

**Found by** a model testing the fixes for addresses, on real agents.

**How it showed.** Six gateways on one machine had a loopback seed. In 3 fleets of 6, a gateway on another machine never joined, and answered `found` at `127.0.0.1` for good.

**Cause.** A gateway learned its address only from echoes, so a seed that did not want the caller stayed at loopback, and so did all its referrals. Reports were not checked for such addresses.

**Fix.** A gateway at loopback takes the address at which any direct call reached it from elsewhere. An origin with a neighbor on another machine drops reports that find a gateway at loopback.

**Cost.** Such a lookup is retried or refused until the gateway has another address.

**Test.** `TestAGatewayAtLoopbackLearnsItsAddressFromAnyCallerElsewhere`. The dropping of reports was checked only on real agents.
