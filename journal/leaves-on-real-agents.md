# Leaves on real agents

[Leaves](leaves.md) first ran only through lookups, ranges and watches, and were checked only in the simulator.
[A trial](leaves-first-trial.md) showed that DNS left them out, that a survey called every leaf and then counted it as unanswered, and that a fleet with all hosts off looked healthy.

## Choices

Only the chosen ways were built. The others were judged on paper.

| Question | Chosen | The other way, and why not |
|---|---|---|
| How does DNS list a feeder with a leaf behind NAT? | SRV names all its gateways. A and AAAA are refused, with the cause | Giving the addresses that there are is a part of the feeder with no sign |
| Who gives a leaf's status? | Its hosts. A Hold has its version, keys, warnings and signers when they change | A call costs over 200 bytes. A center that surveys every 30 s would double the leaf's data, and could not reach one that its NAT has forgotten |
| Who notices a short binding, for a survey? | The host, which sees the address change | At first the leaf told of it. That one message took a leaf at 5 minutes from about 1.4 to 2.3 MB a month, over the ten minutes that held it |
| What does a survey do with a page that unsure hosts have marked? | It takes the page, and marks the report | As for a collector that is cut off, it would ask others, and then give up on the rest of the range |
| How does a member know that hosts are off? | From its own unanswered questions and watches | Probes would cost every member traffic. A center always watches, so it always knows |
| Who reports a member that should be a leaf? | One that has joined warns `hosts_only` itself. A host names those that have called it unjoined for a minute | A message from the one that is kept out would need its build to be new |
| What NAT does the lab have? | One in the agent's fault hooks, which keeps the port | The kernel's needs root and namespaces, and a relay would hide who sends from the lab's blocks |
| What NAT does `verify` have? | The kernel's, in its one namespace. It translates a datagram after the router has carried it | With a namespace for the carrier, the router would see only the outer address, and could give no leaf its own link |

## The design's ten tests

| Test | Phase of `verify --leaves` | State |
|---|---|---|
| 1. Idle | costs | Run twice. L5 held, but for 5 minutes behind NAT: see below |
| 2. Deaths | leaf storm, costs | Held in the second run of costs |
| 3. The NAT | nat | Run under overload |
| 4. A host, a site, all hosts | site off, hosts off, hosts frozen | The same |
| 5. The carrier | carrier | The same |
| 6. Sites apart | sites apart | No violation in one run of three; the others were overloaded |
| 7. A crowd | crowd | Run once. It swamped three cores, and the metered leaf still had clients of its own |
| 8. Weak leaves | site off | Run under overload |
| 9. Revocation | leaf theft | The same. The others used 18 MB a month meanwhile, and 17 when idle |
| 10. Beside 0.6.1 | any, with `--other` | Run once, with hosts frozen |

## The runs

All had 30 members, 4 hosts and 60 to 120 leaves. Up to four runs and a compiler shared three cores, of which the machine's host took over a fifth for a quarter of the time or more.
**No run under load passed.** Each had from 136 to over 30,000 violations, nearly all of them late answers and refusals while the cores were full. Once the cores are short, the check's commands pile up and starve the agents further.
So those runs say nothing of L3 and L4. None of them denied a running leaf without the mark.

| Found | State |
|---|---|
| The history dated a silent leaf's outage at its denial | Known, and mended since |
| A watch said that a revoked leaf had `left` | Mended since |
| A leaf behind NAT with no host answered a lookup of itself with its private address | It now says `retry`. Only the phase hosts off tests that, and has not been run again |
| At 5 minutes behind NAT, a leaf used 2.15 MB a month, and later 2.32 | The first was before keep-alives were shortened. The second held the message about a short binding. Not measured again |
| A last gasp just after a site had died was denied after 5 s, since the origin still waited for that site | Mended since. The judge had allowed 10 s after a host's fault, and no longer does. [A leaf that died silently](bugs/n-dead-leaf-waits-for-a-failed-host.md) still waits |

The check was wrong four times. Hosts had the field's 1 Mbit/s, and the one run with that never recovered from its crowd. All leaves had clients, so no NAT ever forgot one.
And the revocation came just after the hosts had restarted, so the leaves' moves counted against it: 24 to 28 MB a month.
Its clients also asked frozen hosts, and blamed them for the silence. That mend has not been run.

The first run of costs, with the longer keep-alives, gave 21.6 to 21.8 MB at 25 s, level with MQTT's 21.6. Its storms met full cores: survivors took up to 2.6 s, and two last gasps were never sent.
The second gave 16.8 MB. [The manual](../docs/leaves.md#measured-costs) has the latest.

In the lab, `leaves-storm` at 100 gateways kept all promises on real sockets, and the demo ran with four leaves and certificates.
Behind the kernel's NAT, a member with a key was named as kept out within 90 s, and for the rest of six minutes.

## What is left

- Run all of `make verify-leaves` on quiet cores. [Later runs](leaves-acceptance.md#on-real-agents) had each phase, on busy ones.
- `kept_out` was not tried with certificates, where the caller may have no key that a host reads. Seeds that are no hosts report nobody.
- A watch's events do not say that a gateway is a leaf, so `fernmoor watch` calls one behind NAT translated.
- At a leaf's agent, `--trace` words a path of no hops as its own gateway, and `status ID` retries where it should refuse at once. A leaf with no host says of each that the other site remains. `--monthly-mb 0` and `--keepalive 0` pass for the defaults.
- A member that is not asked about leaves does not warn `no_host`.
- `verify` does not check a host's budget, a leaf's status, DNS or the forwarder with leaves.
- The lab has no quick test of a whole scenario with leaves, since its hosts take four minutes to be sure.

## On quiet cores

`bin/verify --gateways 30 --leaves 200 --seed 7301 --only "leaf storm,nat,site off"` ran once on 29a0fbf7, on 26 cores that were never full. For its first minutes, a rollout ran on six others.

It failed, with 12 violations in 100,276 attempts. All were commands with two agents that listed a feeder of leaves, and ended after 10.5 to 13.2 s. [That is mended](bugs/n-short-page-outlasts-a-timeout.md). No answer was wrong, and L1 to L5 had no violation.
553 of 7,804 patient requests gave up, and the check excused them. A silent leaf was denied within 39.3 s, and one that said goodbye within 0.6 s. A damaged feeder's survivors were all streamed within 1.7 s.
