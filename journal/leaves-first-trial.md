# The first trial of leaves on real agents

A tester who wrote none of [leaves](leaves.md) followed [their manual](../docs/leaves.md) on 48970589, and rechecked some fixes on 2cc00bff and 6b8c493b.
The ordinary faults gave no wrong answer. Two others did: a host that wakes from a stall, and hosts that restart with a shorter keep-alive.

## Method

Seventeen fleets ran side by side on four busy cores, for 6 to 20 minutes each. Each had its own network namespaces, 8 members, 2 or 4 hosts, and 6 to 48 leaves.
The leaves were behind nft's `masquerade fully-random`, with both conntrack UDP timeouts at 30 s.

Clients asked three members for lookups and ranges, half of them with `max_age=30s`. Two members watched the whole fleet, and one's outage list was read every 5 s.
A script compared each answer with the times at which the agents had started, logged `joined`, and stopped.

That covers 240,211 lookups, 81,480 ranges, 3,640 watch events and 3,418 outage lists. Each scenario ran once.

- None of the 1,015,305 gateways that lookups and ranges gave had been dead for longer than the request's `max_age`.
- Running, joined leaves were denied unmarked 2,748 times: 2,724 in find 1, and 24 in a gap that the manual lists.
- Running gateways were denied with the mark 90,909 times, mostly while the carrier or all hosts were off.
- The larger side of a cut denied the members beyond it unmarked, as it does without leaves.

## Finds

| | Find | State |
|---|---|---|
| 1 | **Running leaves are denied unmarked after the hosts' keep-alive is shortened.** See below. | Fixed in 8770c6af, and rechecked for 280 s. |
| 2 | **A host that wakes brings dead leaves up.** See below. | Fixed in 99877582, and rechecked. A refusal remains. |
| 3 | A leaf with `--keepalive 5m --monthly-mb 5` at default hosts used 22 MB a month. Its status was healthy, and said 2.3 MB. | It warns `keepalive_cut` since 21cd7c4a, and still passes its plan. |
| 4 | A killed leaf's outage is dated at its denial, here 38 s late, yet is `exact` and has no `~`. | Only documented. |
| 5 | DNS left leaves behind NAT out of a feeder's SRV and A lists with no sign, though "a feeder is never answered in part". A feeder of leaves alone is an empty NOERROR. | Only documented. |
| 6 | A stream that timed out on one silent leaf said that no host had answered. It named leaves as unconfirmed that it had just given as up or down. | Fixed, and rechecked. |
| 7 | `fernmoor find` printed `invalid AddrPort` for a leaf behind NAT. | Fixed, and rechecked. |
| 8 | At a keep-alive of 5 minutes, an idle leaf behind this NAT uses 3.0 MB a month. The manual said about 2, and the design at most 2. | The manual now says 3. |
| 9 | While all hosts are off, a leaf uses 2.3 to 2.6 MB a day, of which it sends 1.6. The design says 0.5. | Only documented. |
| 10 | While all hosts are off, marked answers point to `fernmoor status`, which says healthy and has no warning. | Open. |
| 11 | New leaves at new hosts warn `isolated` as they join, and advise that UDP must come in. So does a leaf whose seeds are members, which never joins. | The first case is documented. |
| 12 | A host is sure after its keep-alive and 215 s. That was the manual's four minutes only at the default, and was 8.6 minutes at 5 minutes. | The manual now says so. |
| 13 | The manual said that 25 s costs 21 MB, but `--monthly-mb 21` is refused. | The manual now says 22.6. |

### A shortened keep-alive

1. Run both hosts with `--keepalive 30m`. Give 6 leaves that setting too, and 18 the default.
2. Restart both hosts on the same data folders, without `--keepalive`.
3. After about 250 s both listen, though the slow leaves are not yet due.

Five of the six were then `not_found` with no mark, left out of complete ranges and synced watches, and listed as dark. That still held when the trial ended, and could last until their next keep-alive.
A host seems to wait for its own keep-alive, and not for the longest that its last run granted.
With all leaves at 5 minutes, deafness happened to cover the wait, both with the old disks and with new ones.

With the fix, the denials were still marked 280 s after the restart. Hosts that also lose their disks were not tried with these settings.

### A host that wakes

1. Send one host `SIGSTOP`. After 27 s, kill four leaves. The other site denies them, and the outage list has them.
2. Send `SIGCONT` 48 s after the kill.

The host took the keep-alives that lay in its socket as new. Both watches said `up` for all four, and the history ended their outages with "kept running".
The outage list was empty, complete and unmarked for about 235 s. Lookups gave `retry` meanwhile, also with `max_age`. A second fleet showed the same.

With the fix, the four stayed dark in the list and the history. But lookups of them still went back from `not_found` to `retry`, for up to 238 s. Both watches were `stale` for 222 s.

## The promises

| Promise | Measured |
|---|---|
| A found leaf answered during the request, or within `max_age` | Held for lookups and ranges. For watches, see find 2. |
| A running, joined leaf that reaches both sites is never denied unmarked | Held in all the cases below. Find 1 breaks it. |
| A dead leaf is denied in 15 to 45 s | 16.6 to 40.1 s, also with one site off. Find 2 took the denial back. |
| A goodbye or last gasp is denied in 1 s | 0.12 s at most, also just after `conntrack -F`, and for 36 leaves of 48 with no mark. |
| A later start takes a round trip, and the first about 20 s | Found within 0.5 s, also with an empty or old disk, or a new address. First joins took about 16 to 25 s. |
| Losing a host or site costs nothing | All leaves were found within 0.5 s, with no mark, after a kill, a `SIGSTOP`, or the loss of a host's link to the carrier. |
| Leaves are found 30 s after a NAT's reset | 25.6 s after `conntrack -F`, and 23.5 s after a change of the NAT's address. |
| Leaves are found 30 s after the hosts or the carrier return | 9.4 s after 5 minutes without hosts, and 9.2 s after 6 minutes without the carrier. Up to 25.5 s after a quick restart. |
| Marks end within 275 s of such a return | Hosts listened after about 240 s. |
| Feeders with no leaves do not depend on hosts | None of their answers was marked or refused while all hosts were off or stopped. |
| Sites that are cut apart both find every leaf | 40 of 40 on each side. Both denied the dead, and found a leaf that joined meanwhile. |
| At most 23 MB a month at 25 s and 1% loss | 21.15 with no loss. At 1% loss the mean was 21.85, and the worst leaf's ten minutes came to 24.0. Two watches were open. |
| A plan caps the calls | 13,724 lookups in 30 s sent a capped leaf 18 datagrams. With no plan, 6,001 lookups sent 157. |
| `short_binding` shows | At all 48 leaves, with timeouts of 12 s. |

These also gave no wrong answer about a leaf:

- Fades of 5 s, the carrier's outage with only 6 leaves, and a host's restart during an outage.
- Ten leaves with 30% loss each way, while one site was off.
- 90 quick restarts of leaves, frozen leaves, and a last gasp after which the power stayed.
- Twin leaves, which are a `conflict`, and one twin's goodbye.
- A member that is new, or was frozen, off or cut off while a leaf joined. A member that becomes a leaf, and the reverse.
- Hosts that are added, demoted, retired, or lose their disks. A leaf whose seeds are no longer hosts.
- Five of the eight members on 0.6.1, if clients ask the others.
- Batches, tags, pages of three, the audit, the search, retirement, and a leaf's own requests.

Bad settings got a quick, clear error. `--keepalive 0` is accepted with no word, though the manual's range begins at 10 s.

The listed gap was reproduced: the core lost power a minute after a new leaf had joined, and members denied it unmarked until 2 s after the hosts had started.
A new leaf whose hosts are both cut off from the members does not join. Members deny it unmarked meanwhile, though its hosts find it.

## Not checked

- A round trip of 3 s, since this kernel has no netem.
- More than 48 leaves in a fleet, IPv6, hosts for one region, and a private APN with no NAT.
- The page in a browser. Only the outage list and the search behind it were read.
- Forwarding, the Go client by itself, and revocation, since leaves have no certificates.
