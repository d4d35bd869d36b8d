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

**Fix, in part.** Three things that kept a jam up are cut back. No wait that a denial rests on is changed.

- Trains took up to a fifth of a channel. A gateway with a ceiling sends none while it is in trouble among jammed neighbors.
- Among jammed neighbors a gateway cuts its ceiling sooner, and in a large fleet waits 1 to 3 s between a search's tries.
- A returning feeder offered its channel four times its rate. A joiner that must repeat its tries cuts sooner too. It then challenges six candidates at a time, and repeats a try after 1 to 2 s.

| `shared-channel` at 300, seeds 4101 to 4104, attempts of 3 s | Gave up | Violations of P9 | Slowest join, s |
|---|---|---|---|
| Before | 3,315 | 165 | 31 |
| With the fix | 1,228 | 2 | 23 |
| And turns at introducing, which are not merged | 1,254 | 1 | 21 |
| The fix, with [fewer calls to the jammed](n-crowd-keeps-a-deep-queue-full.md) | 1,362 | 4 | 25 |

Nobody was denied or evicted. On those seeds `slow-radio` gave up 55 before and 72 with the fix. `mixed-storm` gave up 214 before, with no violation, and 232 in the end, with one of P9.

**Cost.** A search among jammed neighbors takes a second more for each lost datagram.

**Also tried in vain.**

- All holders of a jammed neighbor introduce it every second, which is up to 30% of the downlink. Having them take turns does not keep P8. Each counts the holders that its views show, but those may have died unnoticed, have lost no neighbor, or be as slow themselves, and then say nothing. The one holder that does speak was silent for 9 seconds of 10, while a new tenure needs under 3. `TestAJammedNeighborIsIntroducedEverySecondWhoeverElseHoldsIt` guards that.
- Telling each member its share of the rate, as a bound: 11,611 gave up against 7,174, on two seeds with channels of 700 kbit/s.
- Fewer relays among the jammed changed nothing. Sending no copies among them had lookups of a lone gateway behind a deep queue refused.

What is left to try is a limit on what outsiders send to one feeder.

**Test.** `TestAFeederThatReturnsToASharedChannelHoldsBack`, and `TestADeadFeederIsListedBesideJammedChannels`, which is expected to fail.
