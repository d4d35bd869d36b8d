# The budget

## Problem

32 datagrams and 10,000 bytes a round, always, with half reserved for repair.

## The rules

One gate meters every datagram over a sliding round. Repair may always have half, and lookups seven eighths when repair leaves it. Repair is
paced, so that lookups do not queue behind it on the link. A gateway whose queries have to wait sends nothing optional. With a
whole round's waiting it refuses new requests at once, unless it makes only a few. On a [slower link](../docs/network.md#slower-links) it sends less than the budget.

| Table | Cap at the default budget |
|---|---|
| Neighbors and candidates together | 2,048 |
| Lost peers, seeds | 48, 64 |
| Entries of neighbors' views | 32,768 |
| Ids in the roster; former neighbors that tenure remembers | 1,048,576; 256 |
| Searches; waiters of each | 1,024; 1,024 |
| Datagrams waiting in the lookup lane | 64 |
| Spared ids | 32 |

## Choices

**A sliding round.** A fixed one lets 64 datagrams through within a few milliseconds of a border, and an outside observer does not know where our borders are. A ring of
the last 32 sends holds for any. The window is 2% longer than a round, because a datagram leaves a moment after it is metered.

**Neither lane may fill the budget.** Repair stops at three quarters and lookups at seven eighths, so the other always finds room at once.

**Unpaced echoes are not charged to the lookups.** On a slow link they were, and shut them out for up to 10 s.

**Repair is paced.** A burst of 10,000 bytes sits 80 ms in a 1 Mbit/s link's queue, ahead of every lookup.

## What failed

The first test of the gate failed: under full load repair got 24 to 31% of the budget, not half. Pacing made it miss the moment at which a slot came free, and lookups
took it. Now lookups are held to their half for a moment whenever repair is refused its own.

Shields, which told of a popular id, first went in the repair lane, where a busy flank's announcements starved its challenges. They are caused by lookups, so lookups pay for them.

The budget bounds what a gateway sends, not what it is sent. Every serious stall that we found was a full *downlink*, which only the senders can
relieve: see hot-ids.md.

The budget is a cap, and a slow link gets less: see link-rate.md.
