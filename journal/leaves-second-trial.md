# The second trial of leaves on real agents

A tester who wrote none of [leaves](leaves.md) followed [their manual](../docs/leaves.md) and [that of certificates](../docs/certificates.md), as the code changed from fd76783f to 900ce964.
No dead or revoked leaf was found, and no running, joined leaf was denied unmarked. The trial found a wrong date, a false conflict, and a false mark on a whole fleet. All three are fixed.

## Method

About 50 fleets ran on three busy cores, up to 12 at a time, for 1 to 20 minutes each. Most had certificates, 12 members with one center, 2 or 4 hosts, and 20 to 48 leaves.
Each had its own network namespaces. The leaves were behind nft's source NAT with random ports and timeouts of 30 s, or in one fleet on a private APN. A delay line on two TUN devices gave some fleets round trips of up to 3 s, reordering and repeats.

Clients asked three members for lookups and ranges, a third of them with `max_age=30s`. Two members watched the fleet, and the center's outage list was read every 3 s.
A script compared what each said of each gateway with the times at which the agents had started, logged `joined`, and been stopped or revoked. That came to over two million comparisons.
It listed marks, refusals and late denials too, which were then judged by hand against the faults. Most scenarios ran once, and on only one of the builds.

## Finds

| | Find | State |
|---|---|---|
| 1 | **Making most members leaves marked every answer.** 26 of 38 members were restarted with `--leaf`, 2 to 10 s apart. All ran, yet every member warned `partitioned`, which lasts a day. Up to 18 of the new leaves did not join, and had no warning. | Fixed in f5b94392. Rechecked with a key and with certificates, and the small side of a later cut was still marked. |
| 2 | **A goodbye soon after a crash counted 28 to 36 s late,** since the crashed run's lease lived on. The outage was listed as `left` at that late time, as if witnessed. | Fixed in 75bdd685, and rechecked. If the NAT gives the new run another port, the date is now a span, and the wait is a known issue. |
| 3 | **A false `conflict`.** With a fleet key, leaves crashed three times in a second, on a link that reorders. Up to 12 of 24 were then conflicts, for up to 35 s. | Fixed in ff920d87. In 72 more such cases there was no conflict, but two leaves got `retry` for up to 20 s, which is a known issue. |
| 4 | `revoke --fleet-key` counted every leaf as having no certificate, so a move from a key could not end without `--force`. | Fixed in 0a083144, and rechecked. |
| 5 | For four minutes after the hosts' restart in such a move, one leaf that is off makes that command exit 3. It said that the agent was cut off. | It now gives the true reason. |
| 6 | An id that was once a leaf still depended on the hosts as a member. | Fixed in 74fbeb0c. Not rechecked with the hosts off. |
| 7 | If a leaf is killed and a member takes its id, the center's watch is `stale` and its outage list incomplete, for up to 58 s. | [Fixed](bugs/n-dead-leafs-lease-keeps-a-watch-stale.md). |
| 8 | While no site is sure, a goodbye within seconds of a host's death shows 5 to 7 s late. The outage is dated at that time, as if witnessed. | A known issue. |
| 9 | With an RSA chain of 5 KB, a restarted leaf needs up to 4 s to join, 13 s at 10% loss, and 96 s at 30%. With the built-in authority, that is 0.2, 2 and 10 s. | A known issue. |
| 10 | While a site is down, a restarted leaf is found within 1.3 s, but counts as joined only after 15 s. | The manual now says so. |
| 11 | `status 0/0` counted a gateway once for each missing host. The audit listed every leaf behind NAT as a row to check. `revoke --serial` printed `invalid AddrPort`. | Changed in bfcc66c2 and 75bdd685. Not rechecked. |

Smaller ones, which were not rechecked:

- At a leaf, `lookup --trace` of another gateway says that it is the agent's own. `status ID` tries for 10 s before it says that a leaf cannot ask that.
- `--monthly-mb 0` is taken as no plan, and `--keepalive 0` as the default, with no word.
- Two leaves with one certificate are a `conflict`, but neither warns.
- A running leaf that step 5 of a new authority shuts out warns only of missing hosts. It warns `untrusted_certificate` once it restarts.

## The promises

| Promise | Measured |
|---|---|
| L1 | Held, also for revoked leaves that kept running, restarted, or woke from a freeze. |
| L2 | Held through killed, frozen, revoked and moved hosts, old and empty disks, one-way links, cuts between the sites, and round trips of 3 s. When one host lost the carrier while the other was gone, every denial was marked. |
| L3 | Killed leaves were denied within K + 20 s, and a plain goodbye at once. The exceptions are finds 2 and 8, a goodbye 12 s late while a host was cut off (before 4c51ba13), and [the seconds after a host fails](bugs/n-dead-leaf-waits-for-a-failed-host.md). |
| L4, one site | On good links, the loss of one host or site refused no running leaf, and marked nothing while the other site was sure. Find 1 breaks this promise's ban on marks. |
| L4, returns | 1,500 leaves were found 29 s after both hosts restarted, and 25 s after the NAT changed its address. So were 300 with RSA chains. After a carrier's outage of 70 s, leaves were back in 7 s, and marks ended in 247 s. |
| L5 | Idle leaves used 16.2 MB a month, before one answer served both sites. Under load, leaves with a plan first took a burst of about 3 KB, after which calls were refused. A host's restart allowed another burst. |
| Revocation | A revoked leaf was denied within seconds, also if it was off or frozen, or a member on 0.6.1 took the command. It warned `revoked` when it next called. Its spare joined in 0.1 s, and the thief's restarts and goodbyes did not disturb that. |
| A revoked host | Leaves kept to the other site, and found the spare at a new address within a minute. |
| Key changes | A new group key, a rotation of the fleet key, and a move to certificates denied no running leaf. Replacing the authority denied them, with the mark, for 25 s when both hosts restarted together. |
| Retirement | Retiring, undoing and returning worked, also when they raced. A feeder whose leaves were all retired was complete with the hosts off. |
| Ways in | Lookups, batches, ranges, streams, DNS, the audit, the search, the history, a webhook and `status` agreed on running, dead and revoked leaves. |

Whole blackouts, seven of 12 members on 0.6.1, hosts behind a port forward, and adding and removing hosts gave no wrong answer about a leaf.

## What is left

- The page in a browser, MQTT, the Go client, IPv6, and hosts for one region were not tried.
- A NAT that forgets within 8 s was tried only under load, whose calls kept its mappings alive.
- Plans were measured for minutes, not for a month.
- Before find 1 was fixed, the size that members expected fell from 38 to 28 during a slow loss, and later went back to 38. That was not traced.
