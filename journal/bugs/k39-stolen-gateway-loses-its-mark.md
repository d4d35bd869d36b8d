# A stolen gateway's address lost its conflict mark during a rotation

Status: fixed.

**Found by** a model testing the operator's procedures.

**How it showed.** From 30 s after the replacement took step 2 of the rotation, lookups and DNS gave the stolen address as a plain answer.

**Cause.** A gateway marked its answers only while it could read its twin. The stolen one cannot read the new key. The neighbors heard both, and their word counted only as a reason to try.

**Fix.** A neighbor that has an echo from a rival, and then from the holder to a later probe, has seen both run at once. It says so to each, and that alone sets the mark. The twins then reach each other through it, and it seals anew what it relays.

The mark still travels in the holder's answer, since most lookups go straight there. A thief who changes the program can leave it out, but with the key can forge any other answer too, until the rotation ends.

**Cost.** None.

**Test.** `TestAStolenGatewayIsMarkedUntilItIsShutOut`, which failed 3 seeds of 24, and `TestAGatewayThatRestartsElsewhereIsSoonFoundWithNoConflict` against false marks.
