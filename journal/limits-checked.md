# Which limits are real

Several pages argue that no protocol can tell two runs apart. A model that wrote none of them asked three things of each: whether the runs look the same to the one who answers,
whether the limit is stated no wider than the argument proves, and whether a fix is left untried. It read the pages, the code and the checker, and replayed none of the runs. Another did so for [addresses and returns](#addresses-and-returns), with replays.

The commonest mistake was to show that two runs look alike *until today's verdict*. That proves a limit only if they go on doing so for longer than the promises let an answer wait. Otherwise it is a choice of speed.

## Limits

| Claim | Do the runs look the same? | How far it reaches | Untried |
|---|---|---|---|
| [Fleets whose only tie is blocked](bugs/k04-fleets-whose-only-tie-is-blocked.md) | Yes, for as long as the block lasts, and P4 owes a not-found | The denials of a fleet that no datagram reaches. Not the missing mark of a site of over 16, as its page says, nor a fleet that hears the other one way | For the one that hears: keeping its doubt from one datagram to the next |
| [A stall](bugs/k06-agents-on-full-cores-denied.md) | Yes, if it comes with no warning | Any wait is outlasted by a longer stall, and those over 1.5 s are outside P8. But the failing test has machines that lag all along, which the argument does not cover. The bug stays open | None seen. Longer waits were tried |
| [ARP that fails](bugs/n-arp-fails-before-loss-is-known.md) | Yes, if nothing was lost before | Only that case, which is an outage of the gateway's own. 2 s into the loss, datagrams have been lost and the runs differ, so the second failing test is not covered. The bug stays open | A longer wait for a suspect whose tries the judge itself has lately lost |
| [A bench's ids](bugs/n-spares-spread-their-bench.md), and [its retirements](../docs/record.md#retirements) | Yes: a site could have left the same disks, even under another key | Only without an inventory, which settles the ids. Listing them is the safe side. Believing the retirements is not, but needs an id that both have | None seen |
| [Decisions that cross](../docs/record.md#retirements) | Neither maker knew of the other, so one must yield | Which one yields is a choice. A retirement can win, which hides a gateway | Letting an undoing win |
| [Backups of 0.3.0 and 0.4.0](../docs/upgrading.md#files-of-earlier-releases) | Yes: those files have no trace of an undoing | As stated | None seen |

The manual's rows on size, slow links and 0.5.0 state costs, and claim no impossibility.

## No limits

| Claim | Why the argument fails | The fix that is left |
|---|---|---|
| [A pair that a restart merges](bugs/n-pair-merged-by-a-restart.md) | The runs are the same until the first datagram arrives. But "a start can always come later than the wait" does not help: a request that was sent before the start may rightly be denied, and the checker excuses it | Hold every denial for the longest delay and the word's spread. That slows every not-found |
| [The first denials of a cut](bugs/k08-first-denials-of-a-cut-unmarked.md) | The runs part within a fade, and no promise wants the denial before then. When the rest are first called is also this protocol's choice | Hold a denial while most calls are unanswered. An earlier hold cost 1.6 s |
| [One slow way left](bugs/k03-one-slow-way-left.md), and the first case of [the last view](bugs/k05-block-and-then-the-last-view.md) | [The argument](vetoes.md#what-no-wait-can-mend) holds if the way crashes or loses every datagram, which P8 does not cover. A fade ends within 1.5 s, and the traced case of each has one fade and no other fault of the gateway or its way | The longer waits that both pages name, in all fleets. The last view's second case has no argument, and no fix was tried |

All of these are open bugs.

## Addresses and returns

**[A return behind a cut](returns.md#what-is-left) is a limit only with two power cuts.**

- *Do the runs look the same?* Not as they were given. They had one power cut, after the gateway's death. But both sides saw the cut begin. The far side can measure how long after that the gateway ran, the near side how long after that it was retired, and both can store it.
  The runs are alike only if one side was also without power between the cut's start and its event. A storm that takes a site's power and its backhaul at once does that. It also assumes that no clock of the day is trusted.
- *The manual* gave the missing clock as the reason for every restart, and asked that "a whole side" restart. The gateway's neighbors are enough, and so is a restart of their processes.
- *Untried:* storing sightings and ages. That has [since been built](returns.md#one-restart).

**[A gateway with only a shared LAN](addresses.md#limits) is a limit only if no two machines have one address.**

- *Do the runs look the same?* Yes, and for good, if the address is unused at the other sites. They do not if a machine with no agent has it there, such as a protection relay, or a gateway whose agent is stopped. That answers ARP, and often refuses the datagram. It is also the only case in which the address leads a caller to a wrong machine.
- *The manual* says "no two gateways", which is wider. It also says that such a gateway is found. On real agents it [hardly ever joined](bugs/n-split-lan-keeps-a-gateway-out.md). P8 owes a found only to one that has.
- *Untried:* taking a refusal from the address of a gateway that answers by relay as proof, and marking an answer whose address the asker does not reach. Such a mark would be true in both runs.

**[A lone gateway behind a masquerading router](addresses.md#limits) is a limit.**

- *Do the runs look the same?* Yes. Both were played among six real agents. In both, all five others found the gateway at the router's address, and it warned neither `replies_only` nor `unreachable_address`. In so small a fleet it writes to everybody.
  They differ only in whether its other ports can be reached there.
- *The manual* asks for no NAT, and gives the rule for a translated address, which is no wider. That a fleet of two needs `--advertise` follows from wanting two witnesses, and is a choice.
- *Untried:* none within the protocol. A gateway could warn whenever it gives out an address that is neither its machine's nor advertised.
