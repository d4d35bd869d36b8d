# Shared channels jam after a storm, and slow fleets refuse

Status: open. The jam is shorter, and still refuses for over 10 s at times.

**Found by** the lab's sweeps.

**How it shows.** Where a feeder of 60 shares 1 to 2 Mbit/s, a storm has requests refused for half a minute, and again when the dead return.
These are single runs at 1,000 on seed 8801, with attempts of 3 s. *Before* is the core just before the fixes to [the pacer](k65-repair-misses-its-bound-on-mixed-links.md). *After* is a50ecc9 for the first row, and 1b308e1 for the rest. Nobody was denied or evicted in any.

| Scenario | Gave up, before | After | Violations of P4 and P9, before | After | Repair, before | After |
|---|---|---|---|---|---|---|
| `shared-channel` | 2,247 | 3,219 | 8, 305 | 19, 834 | Not within 40 s | 37 s |
| `slow-radio` | 88 | 120 | 6, 6 | 1, 7 | 16 s | 14 s |
| `mixed-storm` | 155 | 39 | 0, 15 | 0, 0 | 1 s | 1 s |
| `storm-random` | 1,144 | 989 | 1, 0 | 0, 0 | 0.4 s | 0.8 s |

So `shared-channel` refuses more than it did, on a figure that can double between builds. `links-random` kept every promise on that seed.

**Cause.** The fullest channel carries 200 kB/s, and is offered 290 to 440 for 35 s. No one message fills it: lookups of the dead, suspicions, repeated tries, echoes, trains, introductions and calls to helpers each take 5 to 15%.
About two thirds come from other feeders, whose own links are well, so the members' ceilings cannot relieve it.

**Tried in vain.** These count the requests given up in the storm's first 30 s, at 400 gateways. None comes near zero.

| Change | Gave up |
|---|---|
| Lost trains read as 64 kbit/s, alone | 1,648 |
| Without the marks on slow gateways | 1,518 |
| A quicker jam among fragile neighbors, only for those that are paced | 1,443 |
| The same for all | 1,150 |
| Lost trains only under lag, which is kept | 1,178 |
| Neither lost trains nor marks, about as before | 1,111 |
| The quicker jam, no lost trains, and no trains in a jam | 880 |

A link that narrowed could also [keep its old rate](n-narrowed-link-keeps-its-rate.md). Fixing that, and calling narrow members less, left the jam as it was: 10 seeds at 300 gave up 5,383 before and 5,726 after.

**Fix, in part.** Two things that kept a jam up are cut back. No wait that a denial rests on is changed.

- Among jammed neighbors, a gateway in a large fleet waits 1 to 3 s between a search's tries. It also [calls them less](n-crowd-keeps-a-deep-queue-full.md).
- A returning feeder offered its channel four times its rate. A joiner that must repeat its tries cuts its ceiling sooner. It then challenges six candidates at a time, and repeats a try after 1 to 2 s.

These are at 300 gateways. `shared-channel` has seeds 4101 to 4104 and attempts of 3 s. `storm-random` has seed 4101, where 90 gateways have 64 kbit/s and 130 lose 10%. Nobody was denied or evicted.

| | `shared-channel`: gave up; violations of P9 | `storm-random`: the same |
|---|---|---|
| Before | 3,315; 165 | 5,543; 1 |
| The fix | 2,759; 33 | 5,570; 0 |
| The fix without the joiner's quicker cut, and with no trains in a jam | 3,247; 114, and 2 of P4 | 5,524; 1 |
| The fix with no trains in a jam, and a quicker cut for all who have jammed neighbors (89a64364) | 1,362; 4 | 10,743; 360 |

The last row was taken back for its cost in bad weather, where the slowest join also went from 50 to 92 s. With the fix that join takes 68 s.
At 1,000, on seeds 52001 to 52003, even that row had 19 to 547 violations of P9 in `shared-channel`, none of P4, and repaired in 25 to 37 s. `slow-radio` then kept every promise, and `mixed-storm` broke P9 twice on one seed. The requests were for one radio feeder's ids from satellite links, and were not traced.

**Cost.** A search among jammed neighbors takes a second more for each lost datagram.

**Also tried in vain.**

- All holders of a jammed neighbor introduce it every second, which is up to 30% of the downlink. Having them take turns gained nothing beside the rest (1,254 gave up, against 1,228), and does not keep P8. Each counts the holders that its views show, but those may have died unnoticed, have lost no neighbor, or be as slow themselves, and then say nothing. The one holder that does speak was silent for 9 seconds of 10, while a new tenure needs under 3. `TestAJammedNeighborIsIntroducedEverySecondWhoeverElseHoldsIt` guards that.
- Telling each member its share of the rate, as a bound: 11,611 gave up against 7,174, on two seeds with channels of 700 kbit/s.
- Fewer relays among the jammed changed nothing. Sending no copies among them had lookups of a lone gateway behind a deep queue refused.
- Having a gateway whose link is jammed [say that it is busy](../jams.md#slow-links-nothing-that-we-tried-helped), so that others ask less, changed nothing.

Joiners and jammed gateways now [send less](../full-links.md). Having repair yield to lookups nearly ended the refusals, but took bad weather for a jam.
What is left to try is to measure that a channel is shared, and to yield only there.

**Test.** `TestAFeederThatReturnsToASharedChannelHoldsBack`, and `TestADeadFeederIsListedBesideJammedChannels`, which is expected to fail.
