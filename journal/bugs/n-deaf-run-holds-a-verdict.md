# A run that hears nobody put off the verdict on another run

Status: fixed.

**Found by** a tester of the operator's tools, on real agents.

**How it showed.** A copy of a gateway's disk and settings, `--advertise` included, ran on another machine. When the original crashed, its feeder was refused for 22 s. A gateway that restarts behind a firewall which drops all that it is sent did the same, in the simulator.

**Cause.** A gateway that reaches no seed asks its remembered peers to try the seeds for it. Each then tells the seed that it has heard that id at that address. A seed that was trying the old run took that for word of its suspect, and told the other accusers, until patience ran out.

**Fix.** Such word has the flag `Stray`, and puts off no verdict. It still opens the way to the newcomer, and keeps its id from being denied there. The tester's script went from 22.1 s to 3.2 s, in one run each.

**Cost.** One flag, which 0.4.0 skips. Through a helper of 0.4.0 the wait is as before. On the same seeds before and after, 1,500 runs of `walls` had no failure. Of 450 merges and cold starts, 2 and 2 denied, and 2 and 4 were refused. One of those two more was replayed, and failed 33 and 28 times of 40.

**Tried in vain.** Nothing.

**Test.** `TestACloneThatHearsNobodyDoesNotHoldUpTheOriginalsVerdict` failed on 11 seeds of 24 before, and `TestAGatewayThatRestartsDeafDoesNotHoldUpItsFeeder` on 5.
