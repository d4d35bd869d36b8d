# The journal

Each page records one design decision: the problem, the options with their figures, what failed, and the choice. Figures are of the commit that a page names.
[How it works](../docs/design.md) describes the present design, and [benchmarks](../docs/benchmarks.md) has the present figures.
The code of every replaced design is in 8ef3dc8 (release 0.2.0), unless its row says otherwise. [Bugs](bugs/README.md) have a page each, and designs that lost are in [patches](patches).

## Start here

These twenty decisions shape the system. [The code map](code-map.md) shows where each lives.

| Question | Decision |
|---|---|
| How does the overlay repair itself? | [SKIP+ within a budget](repair-rules.md), and [why that converges](convergence.md) |
| Why can a gateway never flood? | [All datagrams pass one gate](budget.md), which [finds the link's rate](link-rate.md) |
| Who knows which ids exist? | [Every gateway keeps the fleet's ids](roster.md) |
| How is a gateway or a feeder found? | [One search for both](range-search.md), which [crosses a block by its last ways](crossing.md) |
| When is a gateway not found? | [Silence becomes a verdict](failure-detection.md), which [only a settled neighbor may give](tenure.md) |
| What if it is only blocked? | [A doubt names those whom it protects](vetoes.md), and [has one deadline](holds.md) |
| What if most of the fleet is out of reach? | [Answers are marked through the heal](being-cut-off.md) |
| What about NAT and small data plans? | [Leaves keep leases at hosts](leaves.md) |
| How does a center follow the fleet? | [Members tell their watchers](watches.md) |
| When is a decision safe? | [Once another machine has stored it](confirming.md), as [a state machine](recorder.md) decides |
| Who may join? | [Certificates, a group key and revocations](identity.md) |
| How is all this tested? | [The real core on simulated time](simulator.md), and [60,000 gateways on real sockets](full-size.md) |
| What limits the full fleet? | [Where the time goes on 250 machines](time.md) |

The rest of this page lists every decision by its subject.

## Answering

| Page | Decision | Status |
|---|---|---|
| [tenure](tenure.md) | One rule for not-found, and joins | Stands |
| [leaves](leaves.md) | Gateways behind NAT or on small plans keep leases at hosts | Stands |
| [leaves-certificates](leaves-certificates.md) | A leaf has a key of its own with each host, and never the group key | Stands |
| [leaves-ticks](leaves-ticks.md) | Keep-alives of 13 bytes, with one answer for both sites; no quicker verdict on a private APN | Stands |
| [leaves-wrong-answers](leaves-wrong-answers.md) | Hosts go by each leaf's keep-alive, members save new leaves at once, and replays count for nothing | Stands |
| [leaves-load](leaves-load.md) | Hosts share datagrams, pace those who wait, and shed; 100,000 gateways; an exact checker | Stands |
| [leaves-on-real-agents](leaves-on-real-agents.md) | Hosts answer for their leaves' status; DNS; checking leaves behind the kernel's NAT, beside MQTT | Stands |
| [leaves-acceptance](leaves-acceptance.md) | Leaves against their promises: the search, real agents, 100,000 gateways, and a host's core | Stands; it says what has yet to be shown |
| [leaves-runs](leaves-runs.md) | Word of a leaf belongs to one of its runs | Stands |
| [leaves-ways](leaves-ways.md) | How a leaf finds a way to its hosts, and keeps to its plan | Stands |
| [host-signatures](host-signatures.md) | Hosts sign their word, so that no member can pass for one | Stands |
| [leaves-first-trial](leaves-first-trial.md) | An independent trial of leaves behind real NAT | It found two wrong answers |
| [leaves-second-trial](leaves-second-trial.md) | An independent trial of leaves with certificates | It found a wrong date, a false conflict and a false mark, all fixed |
| [old-releases](old-releases.md) | Only 0.6.1 runs beside this release | Stands |
| [scoreboard-0.7](scoreboard-0.7.md) | The storms and searches beside 0.6.1, after the holds and the ferry were rebuilt | Some rows are worse |
| [late-verdicts](late-verdicts.md) | Why verdicts come late, and why storms were marked | The marks are mended |
| [check-refusals](check-refusals.md) | What the independent check refuses, by cause; who is waited for beside a starved machine; leads for far keepers; the cold start beside 0.6.1 | Churn and a pair are far less late; the check still fails |
| [mishaps](mishaps.md) | Scenarios of a bad rollout, a backhaul and a firewall; a center scouts for itself | Stands |
| [mishaps-traced](mishaps-traced.md) | Why those three had refusals: restarts, strangers, inquests and blinks | Stands |
| [soak](soak.md) | Why idle traffic rises under churn, and where it stops | Nothing changed |
| [founding](founding.md) | A new fleet is founded on word that all are at rest | Stands |
| [roster](roster.md) | Every gateway keeps the fleet's ids: trust, merges, forgetting, and bulletins for mass joins | Stands |
| [roster-spread](roster-spread.md) | New ids go down a tree, and a cold start builds the roster outward | Stands |
| [cold-start](cold-start.md) | Why a full fleet could not start | Stands |
| [last-check-0.6](last-check-0.6.md) | The last independent check on real agents | It found denials |
| [large-searches](large-searches.md) | Rates of false denials, and their causes | Stands |
| [pledges](pledges.md) | Quicker verdicts beside distant gateways and lasting blocks | Taken out |
| [slow-machines](slow-machines.md) | Verdicts on machines that lose their processor | Stands, but for one rule |
| [checks-own-network](checks-own-network.md) | What the outside check's own network did to the agents | Stands, but for one rule |
| [crowds-in-weather](crowds-in-weather.md) | Why `storm-random` collapses | Partly merged, with [holding-back](holding-back.md) |
| [finer-rules](finer-rules.md) | Thresholds, special cases and stored formats that the manual leaves out | Stands |
| [full-size](full-size.md) | 60,000 gateways on 40 machines | Stands |
| [time](time.md) | Where the time goes among 60,000 gateways on 250 machines | Stands |
| [slow-hosts](slow-hosts.md) | A storm beside slow hosts fed on itself | Stands |
| [overrun](overrun.md) | A process with more work than time skims, shortens its turns and says so | Stands |
| [joins-under-lag](joins-under-lag.md) | What a returner waits for on a full core, and why its timer stays | Stands |
| [vetoes](vetoes.md) | A doubt names the gateways that it protects | Its disputes are replaced by [pleas](pleas.md) |
| [pleas](pleas.md) | Those who lose a gateway prove the block, and the origin calls last | Stands |
| [false-walls](false-walls.md) | Why storms passed for walls, and the fixes for weak bridges | Stands |
| [allowance](allowance.md) | A trial is timed by the suspect's own allowance | Stands |
| [weather](weather.md) | Verdicts in bad weather | Stands |
| [arp-costs](arp-costs.md), [denial-costs](denial-costs.md) | What the waits of 0.5.0 cost | Led to [allowance](allowance.md) |
| [cheaper-repair](cheaper-repair.md) | What a death and a return cost | Stands. Two losers are in the patches |
| [gathered-views](gathered-views.md) | Who needs a change of view, and how soon | Stands |
| [checked-walls](checked-walls.md) | Walls that their hearers check | Lost to [vetoes](vetoes.md). Its code is in the patches |
| [holds](holds.md) | A hold has one deadline, which only news extends, and needs two witnesses | Stands |
| [poor-links](poor-links.md) | Holds grow among poor links. Returns and singly blocked gateways are no sign of a block | Stands |
| [false-holds](false-holds.md) | What late requests wait for. A hold spares later losses, ends at a heal, and is brief in a storm that is under way | Stands |
| [pairs-in-weather](pairs-in-weather.md) | In bad weather, one accusation raises the alarm, and the first hold after a calm is told | Stands |
| [first-keeper](first-keeper.md) | A request uses the first keeper that may deny, and repair keeps to half of a full link | Stands |
| [flanks](flanks.md) | A loss beside a hidden gateway waits for a direct answer from each side. One rule begins every hold | Stands |
| [second-word](second-word.md) | A gateway that was heard once, and died, is no sign of a block. Extensions second each other only about one moment | Stands |
| [brief-holds](brief-holds.md) | Holds are brief where links are quick, and a retry keeps its last calls | Stands. Holds that end with their cause are in the patches |
| [ties](ties.md) | What it costs to deny nobody behind a block with life behind it | Stands |
| [merges](merges.md) | Two fleets that meet | Stands |
| [jams](jams.md) | Why a loaded fleet jammed, the lobby, and what lost | Stands |
| [full-links](full-links.md) | Keeping joiners and shared channels from filling their links | Stands. A loser is in the patches |
| [shared-channels](shared-channels.md) | Repair yields to lookups on a shared channel | Stands. Telling one from weather is unsolved |
| [register](register.md) | Retirements merge with no clock, and the record has a history | Stands |
| [streams](streams.md) | A range is told as it becomes known | Stands |
| [busy-agent](busy-agent.md) | A control center remembers addresses, and what a lookup costs it | Stands. Its express lane is now in center-speed |
| [wide-watch](wide-watch.md) | A center's first watch of the whole fleet | Stands |
| [center-speed](center-speed.md) | What a control center costs, and what bounds it | Stands |
| [confirming](confirming.md) | A decision is confirmed only by another machine's disk | Stands |
| [crossing-decisions](crossing-decisions.md) | Where no clock orders two decisions, the gateway is listed | Stands |
| [recorder](recorder.md) | Opening, saving and confirming have no goroutine, lock or clock, so the simulator runs them too | Stands. It lists what is left |
| [returns](returns.md) | A return that crosses a retirement | Stands. Two losers are in the patches |
| [history](history.md) | A history that consumers can resume | Stands |
| [identity](identity.md) | Certificates, the group key and revocations | Stands |
| [reload](reload.md) | A new profile, seeds or credentials without a restart, and the guide to replacing an authority | Stands |
| [chatter](chatter.md) | A gateway that is heard and cannot answer | Stands |
| [crossing](crossing.md) | Lookups and feeders cross a full way by ferry, and a retry says what it waits for | Stands |
| [holding-back](holding-back.md) | Weak gateways repeat their word, ranges follow leads, and a full way is rationed | Stands |
| [range-search](range-search.md) | One search for origins, keepers and collectors | Stands |
| [openers](openers.md) | A feeder's first members call the rest | Stands |
| [crowds](crowds.md) | Keeping a crowd off a narrow link | Stands. Marks for slow gateways won too, and are not merged |
| [crowd-of-strangers](crowd-of-strangers.md) | With certificates, only a far larger crowd goes to collectors | Stands for long chains |
| [feeder-cost](feeder-cost.md) | Origins lend each other proofs, and word of a crowd rides on queries | Stands |
| [fair-turns](fair-turns.md) | Requests wait in line on an overrun loop, which foresees a long pass | Stands |
| [first-start](first-start.md) | No gossip while rosters are being built, and no laggard in a newcomer's way | Stands |
| [centers](centers.md) | A control center's lookups share searches | Stands. Real processes miss the aim |
| [shared-calls](shared-calls.md) | Openers call a feeder's other members | Won, and is not merged |
| [model-check](model-check.md) | Checking that a denial is safe | Stands, with two open cases |
| [tenure-search](tenure-search.md) | False denials that the search found, and quicker joins | Stands. Its last denials led to [few-ways](few-ways.md) |
| [watches](watches.md) | Members tell their watchers | Stands |
| [checking-a-list](checking-a-list.md) | Members make roll calls for their watchers | Stands |
| [routing](routing.md) | Routing on views, with copies and receipts | Stands, but queries go by kin, and its ranges and deputies gave way to [range-search](range-search.md) |
| [hot-ids](hot-ids.md) | Serving a popular id | Bundles stand. Shields and deputies became sparing and keepers, in [range-search](range-search.md) |
| [answering-for-the-dead](answering-for-the-dead.md) | Witnesses keep obituaries | Routing by kin stands. The rest was replaced by [tenure](tenure.md) |
| [earned-not-found](earned-not-found.md) | Claims, and the hold-down | Replaced by [tenure](tenure.md) |
| [vigils](vigils.md) | Who times the hold-down | Replaced by [tenure](tenure.md) |
| [mass-returns](mass-returns.md) | Clearing a returning district's joins | Replaced by [tenure](tenure.md) |
| [keepers](keepers.md) | Keeping obituaries alive. Today's keepers are another thing | Replaced by [tenure](tenure.md) and the [roster](roster.md) |
| [leases](leases.md) | Repeating the answer for a gap | Replaced by [tenure](tenure.md), which many gateways hold at once |
| [ranges](ranges.md) | Roll calls, homes and agents | Replaced by [range-search](range-search.md) |
| [dead-district](dead-district.md) | Shielding the flanks of a dead district | Replaced by witnesses, and those by [tenure](tenure.md). Last in 68a61b5 |

## The overlay and its links

| Page | Decision | Status |
|---|---|---|
| [repair-rules](repair-rules.md) | SKIP+ within a budget | Stands |
| [convergence](convergence.md) | Why repair converges | Stands |
| [repair-backlog](repair-backlog.md) | Taking turns when repair falls behind | Stands |
| [fleet-cpu](fleet-cpu.md) | The datagrams and CPU of a storm, slow joiners, and 100,000 members | Stands |
| [repair-at-size](repair-at-size.md) | Confirmations in a large cold start, returners at the seeds, and a center's first list | Stands |
| [failure-detection](failure-detection.md) | How silence becomes a verdict | Stands |
| [quicker-verdicts](quicker-verdicts.md) | Verdicts on mixed links, and what they send | Stands |
| [few-ways](few-ways.md) | Verdicts and tenure when one slow gateway is the only way | Stands. It lists the kinds of denial that are left |
| [relays](relays.md) | Neighbors that cannot reach each other | Stands |
| [short-of-cpu](short-of-cpu.md) | Measuring lag, and allowing for it | Stands |
| [busy-or-starved](busy-or-starved.md) | Telling a busy process from one that is kept from running | Stands |
| [budget](budget.md) | One gate over a sliding round | Stands |
| [link-rate](link-rate.md) | Finding a link's rate, and shared channels | Stands |
| [being-cut-off](being-cut-off.md) | Knowing that most of the fleet is out of reach, and marking answers through the heal | Stands |
| [counting-the-fleet](counting-the-fleet.md) | A count that needs no hold | Stands |
| [addresses](addresses.md) | Which address a gateway gives out | Stands |
| [long-silences](long-silences.md) | Carrier, ARP, hung modems and priority | Stands |
| [wire-security](wire-security.md) | Sealing datagrams | Stands |
| [authority-list](authority-list.md) | The authority lists its revocations, and a cutoff ends earlier certificates | Stands |
| [network-name](network-name.md) | A new authority does not draw its network's name | Stands |
| [nonces](nonces.md) | A seal that a resumed snapshot cannot weaken | Stands |
| [wire-4](wire-4.md) | A new wire version, not a grown one | Stands |
| [core-layers](core-layers.md) | Layers that each own their state | Stands, though the answering layers that it names are gone |
| [code-map](code-map.md) | No decision: today's packages and terms, with a lookup and a range traced through them | Kept up to date |

## The agent and its clients

All of these stand, though a batch no longer uses ranges.

| Page | Decision |
|---|---|
| [runtime](runtime.md) | Sockets, timers and the last gasp |
| [gateway-cost](gateway-cost.md) | What a gateway costs in CPU and memory |
| [cpu-floor](cpu-floor.md) | A datagram's floor of CPU, and resting on a full core |
| [naps](naps.md) | Naps between close alarms, a spare thread, and checks that a process shares |
| [clients](clients.md) | Clients that flood or stall |
| [api-access](api-access.md) | A token needs TLS |
| [failover](failover.md) | Asking several agents at once |
| [batches](batches.md) | 5,000 ids from one gateway |
| [alternatives](alternatives.md) | Beside etcd, memberlist and the Kademlias |
| [standing-benchmark](standing-benchmark.md) | Every run of `make bench` and `fernlab waits` |
| [audit](audit.md) | Auditing 60,000 rows within one budget |
| [dns](dns.md) | Feeders that do not fit a datagram |
| [outage-picture](outage-picture.md) | The agent remembers who is dark |
| [outage-record](outage-record.md) | Its dates, its file, and who may change it |
| [fleet-health](fleet-health.md) | Gathering every gateway's status |
| [upgrade](upgrade.md) | Two fleets side by side |
| [upgrade-cuts](upgrade-cuts.md) | Steps that check the whole fleet, and can be cut anywhere |
| [one-release-back](one-release-back.md) | Speaking only to the last release, which ended the two above |
| [twins](twins.md) | An id that two gateways use is a retry |
| [quiet-feed](quiet-feed.md) | Short outages left out of a feed, and an id for each outage |
| [two-feeds](two-feeds.md) | A consumer of two centers that hides nothing, and when a held down is due |
| [find](find.md) | Finding a gateway by a text |
| [why](why.md) | Saying why a gateway is dark |
| [operator-trial](operator-trial.md) | An operator's week on real agents, and what it found |
| [chains](chains.md) | Chains that OpenSSL makes and Go refuses |

## Testing

All of these stand. Their runs on earlier cores are kept as they were.

| Page | Decision |
|---|---|
| [simulator](simulator.md) | The real core on simulated time, and the chaos search |
| [aimed-search](aimed-search.md) | Aiming faults at joins and deaths |
| [scoreboard](scoreboard.md) | The same storms and searches on two builds |
| [limits-checked](limits-checked.md) | Which wrong answers no protocol can avoid, by a second reader |
| [weak-ways](weak-ways.md) | Plots that fail without the safeguards |
| [settling](settling.md) | Fleets and watches that did not settle after their faults |
| [rooflines](rooflines.md) | The floors of waits and bytes, and where the excess goes |
| [scarce-cpu](scarce-cpu.md) | Simulated machines |
| [checker](checker.md) | One checker, the measure and its excuses |
| [safeguards](safeguards.md) | A test that fails without each safeguard |
| [independent-check](independent-check.md) | A second check, from outside |
| [independent-check-0.6](independent-check-0.6.md) | Records of real agents, checked by one who wrote none of 0.6.0 |
| [independent-check-features](independent-check-features.md) | Streams, the history and certificates, checked from outside |
| [check-0.7-first](check-0.7-first.md) | Real agents of 0.7.0 under faults, checked by one who wrote none of it |
| [check-0.7-second](check-0.7-second.md) | The same after the keeper, with rolls to 0.6.1 and back |
| [independent-check-0.7](independent-check-0.7.md) | The last of 0.7.0: leaves, a center's HTTP, pages, reloads and `why`, against the true state |
| [release-0.7](release-0.7.md) | Rollouts, outside scripts, shifted seeds and installing, with what failed |
| [identity-drills](identity-drills.md) | Drills of certificates and revocations |
| [identity-review](identity-review.md) | A review of the design of certificates |
| [process-fleet](process-fleet.md) | Scenarios on real sockets |
| [loops](loops.md) | 60,000 gateways on one machine |
| [many-machines](many-machines.md) | The fleet on separate machines |
| [rig-density](rig-density.md) | How many agents a small machine holds |
| [model-of-the-record](model-of-the-record.md) | What the seeded model of retirements and the history can find |
| [trying-the-clients-leads](trying-the-clients-leads.md) | The leads on clients and the forwarder |

## Baselines

| Page | The core of | Status |
|---|---|---|
| [results-0.7](results-0.7.md) | Release 0.7.0 | Every run behind the manual's figures |
| [results-before-0.7](results-before-0.7.md) | Release 0.6.0 and later | Figures that stood in the manual |
| [bench-0.7](bench-0.7.md) | 153b6e66 | The standing benchmark and a center, beside release 0.6.1 |
| [results-0.5](results-0.5.md) | 85d0671 (release 0.5.0) | What its fixes cost |
| [results-before-0.6](results-before-0.6.md) | Releases 0.3.0 to 0.5.0 | Figures that stood in the manual |
| [results-0.4](results-0.4.md) | 40ca2bb (release 0.4.0) | The last runs at full size, and the causes of the misses |
| [results-0.3](results-0.3.md) | 56ad384 (release 0.3.0) | Every late run, and the causes of the misses |
| [baseline-0.3](baseline-0.3.md) | 8ef3dc8 | Release 0.3.0 is compared with it |
| [baseline](baseline.md) | 68a61b5 | Superseded |
| [first-version](first-version.md) | f33c28b | Superseded, but for `make bench` |
