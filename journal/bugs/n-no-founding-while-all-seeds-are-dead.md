# Newcomers whose seeds are all dead never found a fleet

Status: open. It is the price of [K1's fix](k01-second-fleet-behind-a-blocked-seed.md).

**Found by** the fault search (wide seeds 52000124, 52000544, 36200280 and 36200536, as broken repair).

**How it shows.** Two gateways that have never been in a fleet reach each other, and the only seed of one has moved. They stay unacknowledged and warn `silent_seed`, until a seed answers or one of them is given none, or itself.

**Cause.** A seed that is dead looks like one that is blocked, behind which the real fleet would deny them once they were acknowledged.

**Not tried.** Founding after some minutes, which would bring K1 back that much later. The search still counts these runs as failures.

**Test.** `TestNewcomersWhoseSeedsHaveAllMovedFoundAFleet` is expected to fail.
