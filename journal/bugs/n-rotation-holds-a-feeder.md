# A gateway that a rotation shuts out holds up its feeder

Status: fixed.

**Found by** a tester of the operator's tools, on real agents.

**How it shows.** One running gateway gets no new key, as when it is stolen. The others take step 2 one after another, 2 s apart. When the last has done so, its feeder is refused for 22 s, once. With all at once, that is 6 s.

**Cause.** Until step 3 everybody hears it, and it hears only those who have yet to take step 2. So it is a gateway behind a growing block, whose last relay goes. It runs and is heard, so its neighbors wait until patience runs out, and those waits are what [K3's fix](k03-one-slow-way-left.md) rests on.

**Fix.** [Only a suspect's answers put off its verdict](../chatter.md). The longest wait was 8 to 26 s on six simulated seeds, and is 3.8 to 6.3 s on 24.

**Cost.** None was seen on the scoreboard.

**Tried in vain.** Having its knocks say that it hears nobody, and heeding that, took the refused requests in 24 simulated rotations from about 28 each to 17. One run of 24 had none, before and after. That is too little to shorten a wait for.

**Test.** `TestAGatewayThatARotationShutsOutDoesNotHoldUpItsFeeder`.
