# Upgrading across wire versions

**Problem.** Installing a package of another wire version restarted the agent into a fleet of its own, with no warning. The changelog had a recipe for running
two fleets, but it was a command to type. It had no unit and no rollback, moved every client to another port and back, and failed where the API has TLS.

| Option | Why not |
|---|---|
| Speak both versions | The old proof of absence would stay in the core for one release, and a mixed fleet would have to be right under both. |
| Two fleets, and the clients move | The clients are software on 60,000 gateways and in control centers, with the port written into them. |
| Two fleets, and the agents trade ports | Chosen. |

**Choice.** `fernmoor-next` is the same program in a package that installs beside the old one. It reads the same `agent.toml`, and adds 10 to the UDP ports.
Whichever agent does not serve has one loopback address. One file, `/etc/fernmoor/switched`, says which that is: the new agent looks for it, and
it is the old one's environment. So a power cut at any moment boots into a whole stage, and the released program needs no change. `agent.toml` is never
written, since the old program refuses keys that it does not know. The last step returns to port 7470, so nothing is left to explain to the next operator.

**What enforced the order at first** ([now](upgrade-cuts.md) each step lists the fleet)**.** A step on one gateway is safe only once all have taken the one before, but 60,000 gateways cannot each list the fleet.
Each checks its own neighbors, which lie all over the line, and the operator lists both fleets once with `upgrade check`. An agent on standby says so in a warning,
so both checks need nothing new on the wire. A gateway that was left out is caught by its own neighbors' checks, and so holds up those few dozen, but not the rest.

**What dpkg allows.**

- `preinst` can refuse an upgrade. It asks the installed program for its wire version, since a packager may give any version number.
- Nothing can refuse a downgrade. If the installed `prerm` or `postrm` fails, dpkg runs the incoming package's instead, and the released one succeeds.
  So `postrm` makes the downgrade safe: it starts `fernmoor-next` again before the old program comes up.
- The packages do not conflict, because apt would remove the one that serves before the other's `preinst` could refuse.

**What failed.** Checking the neighbors one after another made a step take 5.5 s a gateway. And the first rehearsal stopped at its last step: while a fleet
winds down, some neighbor is always just leaving, and each try waited 10 s for another. A failed check now counts only if that gateway is still a neighbor.

**Tried.** Three scratch roots with the real packages, apt and dpkg, one of them with TLS, a token and DNS, went from 0.2.0 through every step and refusal, and back.
A script that reads the unit files stood in for systemd, so the units' sandboxing was not run. `make rollout` calls the same code for each step. Its clients ask one agent
at a time, because a client that merges two would hide a fleet that denies.
Two runs of 200 gateways on wire 4's answering layers, there and back, had 28,908 and 42,961 requests. None was wrong, denied or unanswered, and the worst step's p99 was 762 ms.
