# Newcomers whose seeds are all dead never found a fleet

Status: open. It is the price of [K1's fix](k01-second-fleet-behind-a-blocked-seed.md).

**Found by** the fault search (wide seeds 52000124, 52000544, 36200280 and 36200536, as broken repair).

**How it shows.** Two gateways that have never been in a fleet reach each other, and the only seed of one has moved. They stay unacknowledged and warn `silent_seed`, until a seed answers or one of them is given none, or itself.

**Cause.** A seed that is dead looks like one that is blocked, behind which the real fleet would deny them once they were acknowledged.

**Tried in vain.** Founding after 45 s (the commit "Try founding after 45 s without a seed", reverted). The case and wide seeds 52000124, 52000544 and 54100296 then pass, and K1's three cases still do, 100 runs each.
But behind a block that lasts, the mark reaches too few. In the simulator, with one fleet of each size, 0 of a site of 5 denied the real fleet unmarked, 2 of 12, and 23 of 24. It would need a word that marks a whole fleet of any size.
The search still counts these runs as failures.

**Test.** `TestNewcomersWhoseSeedsHaveAllMovedFoundAFleet` is expected to fail.
