# While a bridge is overloaded, a death near it gets retry

Status: open. Since [vetoes name their gateways](../vetoes.md), it holds only for some deaths.

**Found by** a model reviewing [K36's fix](k36-bridge-denies-healthy-gateways.md).

**How it shows.** A district is blocked but for a few bridges, which cannot relay for all. In 0.5.0 every death within three hops got retry until 15 s after the block. Now these do:

| Who died | Refused | Cause |
|---|---|---|
| One beyond the block, or beside it as it began | To this side, while the block lasts | Its neighbors see just what they see of a gateway behind the block |
| One on this side that the other side held through the relay | For 11 to 17 s | That side's trials run through the full relay, and its views and vetoes outlast the death |
| Anybody | To the bridge's own clients, while the block lasts | It cannot tell which side's denial it has |

In three simulated runs of 90 gateways, four died 12 s into a block. The two far from it were denied after 3.1 to 3.4 s, and once after 9.3 s. The two beside it took 11 to 17.6 s, and once 3.4 s.
Beside 0.5.0 it is all as before.

**Not tried.** Having the bridge call the id itself before it refuses, and shorter trials through a relay.

**Test.** `TestAVetoHoldsUpOnlyTheGatewayThatItNames` and `TestABridgesVetoCoversTheHoleThatItReachesInto` cover what is fixed. The rest has none.
