# An independent check of the new features

The tester is a model that had written none of the code. It listed what the manual promises of streams, the history, the register, `--gateways` and certificates, and held real agents to that.
It then mended most of what it found, so **nobody else has checked those fixes**. [The earlier check](independent-check-0.6.md) covers the core.

## Method

*The recorded storm* had 36 agents in a network namespace, on two cores, with links of 20 ms and 0.5% loss. Two were control centers. Clients asked 30 times a second: lookups, and streams with tags and profiles, through one agent or two.
One consumer followed `/v1/events`, and two forwarders fed a webhook and a real Mosquitto. Every line and message was recorded, and judged afterwards against what had been done.

Gateways died and returned all the while, up to nine at a time. A center crashed, was restored while stopped or running, had a full or an empty disk, or was cut off with a few others. Both retired gateways, and undid that.
The forwarders and the broker were killed, and the webhook failed. The script is not in the repository. [`make verify`](../verify/README.md) has learned its rules for streams, the history and the register.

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
