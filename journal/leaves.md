# Leaves

A *leaf* is a gateway that can only call out, or pays for each byte. It has no table, and keeps a *lease* at one *host* in each of two *sites*. Hosts are ordinary members.
[The manual](../docs/leaves.md) says how to run them. This page has the design, and [what is left](#what-is-left).

## The promises

K is the time between keep-alives, 25 s by default.

- **L1.** A found leaf answered during the request, or ran within its `max_age`.
- **L2.** A running, joined leaf that can reach both sites is never denied unmarked. That holds for any crashes, stalls and partitions of hosts, any loss of NAT mappings, and a failure of a host's whole link to the carrier. It allows the leaf a round trip of 3 s, and either a fade of 5 s or 30% loss.
- **L3.** While a site listens, a dead leaf is denied within K + 20 s, or 1 s of its goodbye. If it had lost a site, that is K + 220 s. Until then its feeder gets `retry` with `unconfirmed`.
- **L4.** Losing one host or site makes no leaf unreachable, and marks nothing. On good links, leaves can be called within K + 5 s of a NAT's reset, and 30 s of the hosts' or carrier's return. After such a return, marks end within K + 250 s.
- **L5.** At 1% loss a leaf uses at most 23 MB a month at 25 s, or 2 MB at 5 minutes, plus calls, its joins and its own requests. With a plan, it keeps to that with its calls.

## The parts

| Package | Owns |
|---|---|
| `hostid` | Which leaves a host's id serves, its site, and each leaf's ranking of up to four hosts a site |
| `leaflist` | Two registers that every member copies: the hosts, and the ids that are leaves |
| `host` | Leases, calls, whether the host is *listening*, news for watches, and requests made for leaves |
| `leafkey` | The key that a leaf and a host with certificates have with each other |
| `leaf` | The whole core of a leaf: renewals, its data plan, its own requests |
| `leafsearch` | The rule for not-found (`rule.go`), and the merge with the members' answer |
| `leafwatch` | The leaves in a watch |

`gateway/leaves.go` wires them. A gateway builds those layers only at the first sign of a host, so a fleet without one sends the same bytes as before.
`gateway.Role` is what a driver calls of a member and of a leaf alike. On a leaf, the node keeps an idle member beside it, for the code that reads a table.
Records of `mixed` and `storm`, and the logs of chaos runs, were compared byte for byte.

## The rule

A call that goes unanswered proves nothing, since a NAT may have forgotten a running leaf. Only leases count.

1. A leaf renews each K at both sites. A renewal is tried for 15 s, and from the third try on at all hosts of the site. A lease lasts K + 15 s.
2. A leaf that has lost a site tries it every 9 s, and in the end every 25 s, and such a lease lasts K + 215 s. It has told the other site by then, which passes that on.
3. A host *listens* for a leaf after that leaf's K and 215 s in which it was joined, had no stall, lost no lease, dropped few datagrams, was not deaf, kept its address, and its site had the same hosts.
4. It is *deaf* while its site hears no leaf though one is overdue or called, or while most of its own leaves are missing.
5. The origin denies a leaf once each host that it still waits for has said, within 5 s, that it has no lease, and the members have denied the id too.
6. The denial is unmarked only if all hosts of one site have said so, all listen, and none knows that the leaf had lost that site.

Once one site is sure, a silent host of the other gets only two questions.
A goodbye names its run, and one is enough: it cancels that run's lease at every host. For 7 s after it, one sure site's word is enough too.

## Choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| Who applies the rule? | The origin, which asks the hosts itself | The design had one host hold a round with the others. That costs a hop, and needs a second rule for when that host dies or the sites are cut apart |
| What do members store? | Each leaf's id | Prefixes need a feeder's length, which the product does not know. With ids, a lookup of a member or of an absent id needs no host at all, and a host with an empty disk knows how many leaves to expect |
| When is a member's list good enough? | While a neighbor showed the same sum within 5 s. Otherwise it asks a host. A leaf is acknowledged 15 s after its entry | Trusting the disk denies a leaf that came while the member was away. The sum costs each Sync a few bytes |
| Beside 0.6.1, which passes no list on? | The list is never current, so each denial asks a host. Hosts are found through the roster | Not built: carrying the list past older members |
| How does a watch learn? | Hosts send the ids that changed, and the watcher checks them by the same rule | Letting hosts say `down` is a second rule for not-found |
| How does a leaf recover from junk? | One check covers all its state, and it begins anew | All of it is learned again in one round trip |

Only the chosen ways were built. The others were judged on paper.

## The design's four unmarked denials

| Case | Now |
|---|---|
| The carrier fails at a host that has few leaves | Mended. A host lets no lease lapse unless other leaves reach its site meanwhile, and calls some to find out. The price: a host's only leaf, or all of them dead at once, is denied with the mark |
| It fails while a host restarts with an empty disk | Mended. The list says how many to expect |
| A leaf reaches one site, and that site fails | Mended if it lost the other site first. [The rest](bugs/n-leaf-reaches-only-a-lost-site.md) has a proof |
| The carrier loses under half of the leaves | [A limit](bugs/n-carrier-loses-some-leaves.md) |

Both lie outside L2, whose leaf can reach both sites. The checker counts them apart, as `LeafOnOneSite` and `LeafOutOfReach`.

## What the searches found

`fernlab chaos --shapes leaves` draws 2 to 10 faults on hosts, sites, carriers, NATs, disks and members, with up to 280 leaves and 8 hosts. A run takes about 2.4 s of CPU.

| Found | Mended by |
|---|---|
| A host with an empty disk took itself for the fleet's first, and denied every leaf unmarked | It waits 4 s for neighbors and other hosts to say otherwise |
| Junk in a host put ids on the list for good | Only an id with a sound lease is written |
| Tries every 25 s missed L4's 30 s after an outage | A leaf with no site tries every 9 s |
| One leaf that could send and not receive kept every watch of it stale, for lack of its profile | Each seventh slow try has the profile |
| A site let a lease lapse a second before it heard that the leaf had lost it | The leaf tells the other site after 10 s of failed tries, not 15 |
| A host with an empty disk vouched for its own watch's empty list | A host gives no news until its list has caught up |
| A stream that began before its gateway knew of leaves called one down that the rosters expected | Such a stream calls nobody down |
| By a tester: hosts cut a leaf's keep-alive of 5 minutes to their 25 s, so it passed its plan in silence | At first a warning. [Now](leaves-wrong-answers.md) hosts cut none |
| By a tester: keep-alives that had lain in a stopped host's socket brought dead leaves up in watches. The checker excuses that | They count from when the stall began. After a long stall they are now dropped |
| By a tester: hosts that restarted with a shorter keep-alive were sure before the leaves of the longer were due | At first a host's entry had its keep-alive. Now each leaf's has its own |
| By review: a host restarted as a plain member with the other site off. The rest of its site was sure at once, and its leaves had yet to move | A change of a site's hosts begins the wait again, and a request forgets older words |
| By testing: a request that timed out lost the members' reason and their part of the page | Their search ends a millisecond sooner |
| On real agents: the client refused a stream's line that had no address | It accepts one that is `translated` |
| By measuring: a feeder's last member was streamed only with the verdict on its dead leaves | Survivors' p99 fell from 2.99 s to 1.01 s |

The last search had 2,340 fresh runs (seeds from 60000 and 70000), on the build before the last four mends. Earlier builds had about 4,000 more. It found the stream above, and left these open:

| Seed | Finding |
|---|---|
| 60305 | L3: a leaf that was cut from one site lost a datagram to the other, and had its denial after 3.001 s |
| 60539 | L4: one range was refused for 10 s. Not traced |
| 40219, earlier | A new watch stays stale until the slow lease of a silent leaf lapses. The checker's P4 has no excuse for that |
| 30106, earlier | The members of a fleet of 8 kept their own mark for over three minutes after restarts with empty disks |

Several runs that were starved of CPU were reported as hung. The five that were replayed passed. No flaw was planted in the protocol to measure the search's reach.
With half the members on 0.6.1, 60 runs gave one of the denials above, and four refusals of 10 s. The two that were traced followed a restart of all hosts, whose lists take that long to count as whole beside older members.

The checker was wrong twice. It forbade the mark on a page that a host had cut short for a leaf, and it looked only at the first of several cuts between a leaf and a site.

## Measured in the simulator

Field links, 1% loss, bytes both ways with IPv4 and UDP headers. C1 is from before [ticks](leaves-ticks.md), and is now 12.9 and 1.07.

| Measure | Result | Must; aim |
|---|---|---|
| C1: idle MB a month at 25 s, with two centers watching (200 leaves) | 21.4 | 25; 14 |
| C1: at 5 minutes | 1.79, or 2.12 behind a NAT that forgets in 30 s. That is over L5's 2, and the checker allows such a leaf a fifth more | 2.5; 1.2 |
| C2: a damaged feeder's survivors, p99 (`leaves-storm`, 2,000 gateways) | 1.01 s | 2; 1 |
| C3: a dead leaf is denied (100 deaths) | Median 28.1 s, longest 40.3 s | 45; 32 |
| C3: after a last gasp (100) | Median 0.20 s, longest 0.82 s | 1; 0.3 |
| C4: on a private APN | As C3, since it has no quicker rule yet | 45; 5 |

Under field load with `max_age` zero, a leaf uses 600 to 775 MB a month, for calls and for its own requests. A plan caps only the calls.

## Hosts under load

These were the first trials. [Later work](leaves-load.md) traced the marks, and ran 100,000 gateways.

`leaves-outages` has field load with `max_age` zero, through a storm, the loss of a site, and a carrier's outage. At 16,000 gateways it has 13,060 leaves and 4 hosts. Four requests in five come from leaves, so hosts make them.

| Build | Hosts' budget | Result at 16,000 |
|---|---|---|
| First | 2,048 | No wrong answer or unmarked denial, but 60,559 forbidden refusals, in the storm and after the carrier's return |
| Now | 4,096 | No wrong answer or unmarked denial. One of 1,970,506 requests was denied late (L3, after 3.3 s). 3,222 answers had a mark that L4 forbids |

Those marks all came from 14 to 21 s, just after 15% of the members died, and also on ids that are no leaf's. So they are the hosts' own marks as members, whose count of the fleet dipped. A second run, after a mend of the census, had the same marks. They were not traced further.
The first build, on an earlier census, had none. A false mark at a host reaches all the leaves that ask through it.

The refusals were studied at an eighth of the size: 2,000 gateways, 4 hosts with a budget of 256, and only the storm. Calm load took 46% of the budgets, or 7 datagrams a request.
A request about a dead leaf lasts until its timeout, and cost far more. Four changes, measured only together, cut the forbidden refusals from 4,144 to 792, and the median for survivors from 2.95 s to 0.59 s:

- A host tells a leaf within 450 ms that its request is under way. Before, the leaf had the other site make it too.
- A host gathers a stream's survivors for 200 ms.
- A host that has no lease is not asked again each 2 s while another has one.
- A leaf that has missed 12 rings is rung each 3 s.

That did not suffice, so the budget was doubled too. A host still has no rule for overload: delay makes origins ask more hosts, which adds load.
By proportion, 100,000 gateways with 16 hosts need a budget of over 6,000. That size has not been run.

## On real agents

One run had 3 members, 2 hosts and 24 leaves behind nftables NAT with random ports and timeouts of 30 s, with no loss.
The leaves joined 24 s after the first hosts. A stop was denied in 0.03 s, and a kill in 19 s. A new center listed both as dark. A carrier's outage of 55 s gave only `retry` and marked lists.
The field link's counters showed 24.3 MB a month for each leaf, over 200 s while the hosts were not yet listening. Why that is above the simulator's 21.2 was not traced. A tester's own run measured 21.15. At 5 minutes behind that NAT it measured 3.0 over ten minutes, which misses L5 and C1, and was not traced.

## What is left

[The last round of checks](leaves-acceptance.md#what-is-left) has the newest list. Before that, in the order of what a utility would miss:

1. See the ends of the pages on [certificates](leaves-certificates.md#what-is-left), [idle data](leaves-ticks.md#what-is-left) and [the mended wrong answers](leaves-wrong-answers.md#what-is-left).
2. **Load and the checker.** [That page](leaves-load.md#what-is-left) has what is left of them.
3. **Checks on real agents.** [That page](leaves-on-real-agents.md#what-is-left) has what is left of them.
4. **A leaf's own agent** cannot watch, or ask for another gateway's status.

Leads, none seen in a run:

- Each agent counts a leaf's outages by itself, so their ids may differ between agents.
