# While a bridge is overloaded, a death near it gets retry

Status: open. It is the price of [K36's fix](k36-bridge-denies-healthy-gateways.md).

**Found by** a model reviewing that fix.

**How it shows.** A district is blocked but for a few bridges, which cannot relay for all. A gateway within three hops dies, or one near those who lost a neighbor to the block. Lookups of it, and ranges that hold it, get retry until about 15 s after the block ends or the relays cope.
In a fleet of a few hundred, three hops are everybody. Gateways that said goodbye, or were gone 15 s before the block, are denied as usual, except by the bridges. At most 256 lost neighbors are remembered.

**Cause.** Its neighbors see just what they see of a gateway behind the block.

**Not tried.** A marked denial after some minutes. It would deny running gateways that a bridge reaches, and clients treat a marked answer as they do a retry.

**Test.** `TestTenureDoesNotGrowByVerdictsWhileAWallStands` marks it as expected.
