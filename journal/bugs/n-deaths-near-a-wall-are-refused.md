# While a bridge is overloaded, a death near it gets retry

Status: open. Since [vetoes name their gateways](../vetoes.md), it holds only for some deaths.

**Found by** a model reviewing [K36's fix](k36-bridge-denies-healthy-gateways.md).

**How it shows.** A district is blocked but for a few bridges, which cannot relay for all. In 0.5.0 every death within three hops got retry until 15 s after the block. Now these do:

| Who died | Refused | Cause |
|---|---|---|
| One beyond the block, or beside it as it began | To this side, while the block lasts | Its neighbors see just what they see of a gateway behind the block |
| A neighbor of the bridge, or one that the other side held through the relay | For 9 s to over 16 s | A swamped bridge vouches for 5 s more than it has heard, since it can miss the living for that long. The other side's trials run through the full relay |
| Anybody | To the bridge's own clients, until its own inquest has ended | It cannot tell which side's denial it has |

In three simulated runs of 90 gateways, four died 12 s into a block. Of the six that lay far from it, four were denied after 2.5 to 2.8 s, one after 8.8 s, and one not within 16 s.
Of the six beside it, four took 9.3 to 15.7 s, and two were not denied within 16 s. Before the bridge vouched for the untried, other runs took 3.1 to 9.3 s and 3.4 to 17.6 s. So that fix of a wrong answer has a cost here.
Beside 0.5.0 it is all as before. These times are from before [pleas](../pleas.md), and were not measured again. A swamped bridge now vouches for up to 10 s of silence, so they have likely grown.

**Inquests.** [Ties](r129-tied-district-is-denied.md) made the first row certain. So a keeper now asks every way across to have such a gateway tried on both sides, and denies it while all of them get no answer.
Lookups of two that died as the block began, sent after its first 30 s, in simulated fleets of 36:

| Refused | 0.6.0 | Ties alone | With inquests |
|---|---|---|---|
| One pair | 112 of about 600 | 591 of about 600 | 2 of about 165 |
| One bridge inside | 56 of about 600 | 591 of about 600 | 11 of about 215 |

An inquest begins 10 s after the loss, so that the ways across a second block are known, and takes 5 s. Requests of the first seconds still give up. A way on a full narrow link holds none.
Asking the far side's tenure instead lost in a prototype, which denied the living 2,429 times at 300 gateways.

**Later deaths** had [causes of their own](n-inquests-never-begin.md). Two more are left: a gateway whose neighbors all died with it is in nobody's range while the tie stands, and a way that has died holds up every other inquest for a minute.

**Not tried.** Shorter trials through a relay.

**Test.** `TestThoseThatDiedAsABlockBeganAreDenied` and `TestNobodyInTwoTiedDistrictsIsDenied`. `TestADeathAsABlockBeginsIsDeniedInTime` is expected to fail.
