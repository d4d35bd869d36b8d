# An independent check of the new features

The tester is a model that had written none of the code. It listed what the manual promises of streams, the history, the register, `--gateways` and certificates, and held real agents to that.
It then mended most of what it found, so **nobody else has checked those fixes**. [The earlier check](independent-check-0.6.md) covers the core.

## Method

*The recorded storm* had 36 agents in a network namespace, on two cores, with links of 20 ms and 0.5% loss. Two were control centers. Clients asked 30 times a second: lookups, and streams with tags and profiles, through one agent or two.
One consumer followed `/v1/events`, and two forwarders fed a webhook and a real Mosquitto. Every line and message was recorded, and judged afterwards against what had been done.

Gateways died and returned all the while, up to nine at a time. A center crashed, was restored while stopped or running, had a full or an empty disk, or was cut off with a few others. Both retired gateways, and undid that.
The forwarders and the broker were killed, and the webhook failed. The script is not in the repository. [`make verify`](../verify/README.md) has learned its rules for streams, the history and the register.

| Build | With | Requests | Gave up | Running gateways denied in a cut | Stored events | Decisions | Wrong or lost |
|---|---|---|---|---|---|---|---|
| 39be6caf | A key | 6,891 | 1 | 1,660 | 472 | 39 | 0 |
| 31fde5ba | Certificates | 5,571 | 1 | 1,410 | 368 | 33 | 0 |
| **7603defe** | A key | 6,946 | 2 | 1,992 | 431 | 41 | 0 |
| **061f26a2** | Certificates | 5,770 | 1 | 1,777 | 264 | 35 | 0 |

Each is one run of about four minutes, with its own seed. A denial was excused in a cut and for 15 s after it, if it was marked, or came from the large side about the small one.
The first run's judge also blamed 17 exit codes of 0, where only a `waiting` line had been marked. A later line replaces that, so the rule was wrong, and was changed.

## Each promise

| Promise | Result |
|---|---|
| A stream's `up`, `down` and verdict are as sure as a lookup, with the right profiles and tags | Held in 12,624 streams. On the last two builds `up` came after 0.18 s at the median, and 0.5 s at p99 |
| `silent_ms` is a lower bound | Never longer than the time since the death. Silences that a cut began were not judged |
| A cursor misses and repeats nothing, and is refused after a restore | Held, with 18 refusals for 18 restores. Seven kinds of damage to the file, and its removal, left the history adding up to the list |
| Each outage is stored, or lies in a gap | Held for all 100 of over 10 s. A gap may begin a few seconds after the deaths that it covers |
| `forward` delivers in order and at least once | Both consumers had every event of the final history, and the true list. No number was skipped |
| 12,000 deaths in 10 s and 64 MiB | **Not shown live.** The author's test, which plants them, passed in 3.7 s and 43 MiB. Of 1,500 real gateways on two cores, 300 were killed twice. All reached the broker after 15 and 7 s, with the verdicts, in 21 MiB |
| Names stay text | They do in JSON, labels and a topic, and the CSV guards formulas. `007`, `1/2` and `1E5` are written bare, so a spreadsheet will convert them |
| All centers agree on retirements | None of 148 decisions was lost. Both lists were true within 6.5 s of a step's last join |
| Two fleets merge | Both kept their retirements and their dark. In each of two runs, one stream of 100 left out the other fleet, unmarked, in the first 0.2 s: the manual's limit. Lists were incomplete for 30 s |
| `--gateways` | Stops, last gasps, crashes and certificates worked. Of 46 ways to save the file, none was misread, and 6 were refused with the cause |
| Foreign, revoked and mismatched credentials are never found | Held, also with revocations on both sides of a cut, and with old or empty disks. A revocation was in force among 11 within 0.7 s. Damaged files got clear errors, but for a change in `ca.crt`'s own signature, which does no harm |
| A live move from a key denies nobody | None of 1,950 lookups failed, nor any of 1,486 within a side around the revocations |
| A token keeps to its role and prefix | Held for the history, streams and retirements |

`verify` ran four times, on some of its phases:

| Gateways | Phases after the cold start | Violations | Gave up |
|---|---|---|---|
| 50 | Center, history, register | 0 | 0 of 796 |
| 40, certificates | History, theft | 3, from a bug below | 8 of 661 |
| 60 | Arrivals, partition, garbage, history, register, merge | 9 answers up to 0.45 s past their deadline, while a compiler shared the cores | 8 of 2,322 |
| 40, certificates, on 061f26a2 | Center, history, register, theft | 0 | 4 of 1,064 |

Not tried: its new phases at 1,000, mixed releases, a utility's own CA, replacing the authority, a member that forges messages, TLS to a broker, a trimmed history, and the packages.

## Findings

| Bug | Kind | Fixed by |
|---|---|---|
| [`--from-now` lost outages](bugs/n-from-now-forgets-its-line.md) | Loss | The tester |
| [A narrowed picture kept a running gateway dark](bugs/n-history-keeps-the-unwatched-dark.md) | Wrong list | The tester |
| [The history outlived the outage file](bugs/n-history-outlives-the-outage-file.md) | Wrong list | The tester |
| [Joiners were listed as dark](bugs/n-joiner-listed-as-dark.md) | False alarm | The tester |
| [A restart hid a return](bugs/n-restart-hides-a-return.md), which had passed for [a limit](limits-checked.md#addresses-and-returns) | Wrong list | The tester, but for [narrow cases](returns.md#one-restart) |
| [A range gave up early beside a revoked agent](bugs/n-revoked-agent-ends-a-range-early.md) | Refusal | The tester |
| [A gateway with only a shared LAN seldom joined](bugs/n-split-lan-keeps-a-gateway-out.md) | Refusal | Its author |

These were seen, and not filed:

- With a fifth of the fleet dead and deaths going on, about one answer in twenty stayed marked `partitioned` for up to 21 s after a heal.
- With certificates, a heal after revocations on both sides took 15 s, and a black start of a dozen 16 s.
- In an early build of `--gateways`, a row with more cells than the header was accepted.
