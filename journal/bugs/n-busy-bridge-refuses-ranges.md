# Ranges that cross a busy bridge are refused

Status: open. It is mended for a pair once its ways are named, and for a lone bridge under moderate load.

## Found by

Replaying a test that had passed by luck.

## How it showed

In `bridges` seed 100003, a district is blocked from all but a few gateways for 14 s, and goes on asking for wide ranges beyond them. Some range was refused for 10 s in 17 of 30 replays with a key, and in 27 with certificates. No answer was wrong.

## Cause

It has not been traced. With certificates, about one in twenty of the proofs that were asked for had not come after five demands, which suggests that the relays shed them.

The independent check's phase of the district was traced in the simulator, at 300 gateways. Nearly every range of the district's feeder is refused for the whole block. The outer end of the pair gets 855 datagrams a second, and may send 320:

| A second | For |
|---|---|
| 310 | Single ids, which each origin, collector and keeper asks it to search for |
| 250 | Relayed repair and queries |
| 70 | Inquests into gateways that run |

With no request at all, repair alone sent the pair 200 to 650 datagrams a second. It cannot carry every edge that the block has cut, so they kept failing, being tried and being made again. And a full bridge fell silent for a quarter of a second before each round of testimony, which only helps a narrow link.

## Fix

- A range crosses once for all who ask, by a [ferry](../finer-rules.md) that brings back only the living. A keeper does not ask across for an origin that does.
- A way that has said that it is full gets no repair for strangers and suspects, and no queries to pass on. The edges that work, and those that prove the tie, stay.
- A wide link does not fall silent beside a tie, and [inquests leave the living alone](n-inquests-into-the-living-fill-a-bridge.md).

Seven simulated seeds of that phase at 150, under the check's load, had 202 late requests against 680, and no denial. At 60 they had 17 against 275.
On 60 real agents (seed 7741, once each, on shared cores) the phase had 81 violations against 184, none a denial. The searches `bridges` and `ties` had refusals in 13 of 90 runs against 20, and no denial.

## Cost

A lookup crosses after its second missed try, and not its first. Edges across a full way are not made again for a minute, so the overlay is not exact while such a block lasts. Queries and reports have a new field each.

## What is left

Some requests of a block's first seconds are still late, and a lone bridge under the check's load stays full. [Two](../crossing.md) [later pages](../holding-back.md) have the figures, and the further fixes.

## Tried

Rationing what each gateway sends through a relay, to about a datagram a second, had more edges fail, and more attempts refused. Ending the edges that work, and keeping vetoes off the bridge, gained no more than luck explains: drafts that differed little had 110 to 202.

A gateway that is asked for a proof which it lacks fetches it for the next demand: 13 of 16 replays still refused, and as many demands failed.

## Test

`TestRangesCrossTheOnePairOfALoadedDistrict` and `TestFeedersAndLookupsCrossAFullPair` have the part that is fixed. `TestRangesCrossABusyBridge` in lab/judge/chaos is marked to fail.

## Three more forms
A model testing the ferry found these on real agents. The build before it has them too. No fix was tried.

- With two tied districts, about a sixth of the lookups that cross both ties are refused while the blocks last (5 of 5 runs).
- If the district's end of the pair runs 0.6.0, some lookups out of it are refused throughout (one of two seeds).
- A gateway that crashes and returns at a new address is refused for 34 to 55 s (one of two seeds). In 10 of 12 simulated fleets it is refused, for up to 32 s. In two traces it found its place after 14 to 16 s, and was acknowledged 15 s after the last word of its old address, when `Place.Contested` lapses. A shorter wait might let a twin take an acknowledged id.

The first is fixed, and `TestLookupsCrossTheTiesOfTwoDistricts` shows that. `TestAGatewayThatMovesBesideATieIsSoonFound` is for the third. The second has no test: an end that only ignores word of ties and inquests had no refusal in 18 simulated districts.

That model also read that a search could wait for the ways for good, if the tie lapsed just then. 89802bcb had mended that.
