# Differences in the documents

A model compared the manual of 0.4.0 with the brief, and with itself. This is what became of each difference.

| | Difference | Outcome |
|---|---|---|
| X1 | SKIP+ may pass the bound on neighbors | Known issue, and [impossible](n-exact-skip-plus-passes-two-bounds.md) |
| X2 | Repair gets more time for a sole link to many, and for round trips over 1 s | The same page for the first. The brief names no links, so the manual states those that its times assume |
| X3 | Slow and shared links repair slowly | [K18](k18-shared-channels-jam-after-a-storm.md) |
| X4 | "Live" means "ran during the request", and key holders may lie | Kept. A gateway can die while its answer travels, so no answer can say more. Trust in the key is a limit of the design |
| X5 | A calm fleet may say retry for under 10 s, and to an origin over its budget | Kept. Datagrams get lost, and the brief lets the budget refuse lookups. Longer refusals are bugs, as in X6 |
| X6 | Degraded, mixed or shared links refuse for long | [K18](k18-shared-channels-jam-after-a-storm.md), [K19](k19-refusals-near-a-slow-gateway.md) and [the independent check](n-independent-check-fails.md) |
| X7 | The living are denied in a few runs, and in the model | [K3](k03-one-slow-way-left.md), [K4](k04-fleets-whose-only-tie-is-blocked.md) and [K5](k05-block-and-then-the-last-view.md) |
| X8 | Scale is not shown at 60,000, and crowded cores deny | [K24](k24-mass-rejoin-at-full-size.md), [K6](k06-agents-on-full-cores-denied.md) and [K23](k23-starved-machines-hold-up-answers.md) |
| X9 | Split sides "merge by themselves" | Wording. The sentence now has P7's condition. A fleet with no address that answers is not weakly connected |
| X10 | The random bits are a hash of the network and the id | Kept. They are as evenly spread, they outlast a lost disk, and garbage cannot change them |
| X11 | At 30% loss the manual permits no denial, and the aim was one in a million | The manual's stronger promise stays. Any such denial counts as a bug |
| X12 | Gateways that are short of CPU hold a feeder for over 10 s | [K23](k23-starved-machines-hold-up-answers.md) |
| X13 | A watch may be wrong for minutes if notices are lost | [K7](k07-watch-synced-with-the-dead.md) |
| X14 | The mark is misjudged near its threshold, and outlasts a heal by 3 s or 4 s | [K8](k08-first-denials-of-a-cut-unmarked.md). The times agree: 3 s count from the end of the repair, and 4 s from the heal |
| X15 | `Status` and `Health` with several agents | Wording, corrected in the manual and in Go's reference |
| X16 | HTTP answered 200 for a twinned id | Mended in the code |
| X17 | A stalled reader gets 30 s, or 10 s | Wording. They are two limits, and both pages now give both |
| X18 | Exit code 2 also means a crash | Wording, corrected |
| X19 | Rollbacks and mixed fleets | The loss in a rollback is mended. [K9](k09-omissions-beside-agents-of-0.3.md) has mixed fleets. The changelog of 0.3.0 says why earlier releases cannot roll |
| X20 | A rollback below 0.3.0 ignores `policy-rc.d` | Wording, corrected. Those releases' own scripts restart the service |
| X21 | A silent seed costs 15 s or 20 s, and ids stay 5 to 14 days or one to two weeks | The manual's figures hold. The others are in the changelogs of earlier releases |
