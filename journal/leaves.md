# Leaves

A *leaf* is a gateway that can only call out, or pays for each byte. It has no table, and keeps a *lease* at one *host* in each of two *sites*. Hosts are ordinary members.
The core and the simulator have leaves. The agent cannot run one yet, so the manual does not describe them.

## The promises

K is the time between keep-alives, 25 s by default.

- **L1.** A found leaf answered during the request, or ran within its `max_age`.
- **L2.** A running, joined leaf that can reach both sites is never denied unmarked. That holds for any crashes, stalls and partitions of hosts, any loss of NAT mappings, and a failure of a host's whole link to the carrier. It allows the leaf a round trip of 3 s, and either a fade of 5 s or 30% loss.
- **L3.** While a site listens, a dead leaf is denied within K + 20 s, or 1 s of its goodbye. If it had lost a site, that is K + 220 s. Until then its feeder gets `retry` with `unconfirmed`.
- **L4.** Losing one host or site makes no leaf unreachable, and marks nothing. On good links, leaves can be called within K + 5 s of a NAT's reset, and 30 s of the hosts' or carrier's return. After such a return, marks end within K + 250 s.
- **L5.** At 1% loss a leaf uses at most 23 MB a month at 25 s, or 2 MB at 5 minutes, plus calls, its joins and its own requests. With a plan, it keeps to that with its calls.
