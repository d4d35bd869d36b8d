# Shared channels jam after a storm, and slow fleets refuse

Status: open. No cause of the jam is removed.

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

**An attempt that is not merged.** [This patch](k18-send-less-into-a-jam.patch) to 602199aa shortens the jam, but its test of the jam is still expected to fail. The figures are its author's, and were not repeated. It takes on four things that keep a jam up:

- All holders of a jammed neighbor introduced it every second, which was up to 30% of the downlink. In the patch they take turns.
- Trains took up to a fifth. A gateway with a ceiling sends none while it is in trouble among jammed neighbors.
- Among jammed neighbors a gateway cuts its ceiling sooner, and in a large fleet waits 1 to 3 s between a search's tries.
- A returning feeder offered its channel four times its rate. A joiner that must repeat its tries cuts sooner too. It then challenges six candidates at a time, and repeats a try after 1 to 2 s.

| 300 gateways on channels of 700 kbit/s, seeds 2 and 3 | Gave up | Violations of P4 |
|---|---|---|
| Before | 7,174 | 249 |
| Each member is told its share of the rate, as a bound | 11,611 | 791 |
| Turns at introducing, alone | 6,432 | 179 |
| And no trains, no copies and slower searches | 4,187 | 74 |
| And the quicker cuts, and slower repeats | 3,609 | 5 |
| And six candidates at a time | 3,469 | 0 |

The last rows cut sooner and hold back in more cases than the patch, which is narrower so that `mixed-storm` does not suffer. At 1,000, on seed 39101, that took the requests given up from 4,141 to 2,510, and the violations of P4 from 130 to 1. It still sent no copies then.

Its cost: a jammed survivor is introduced about once a second by all its holders together. A search among jammed neighbors takes a second more for each lost datagram.

Fewer relays among the jammed changed nothing. Sending no copies among them was dropped, since lookups of a lone gateway behind a deep queue were then refused.

The patch also fits [a relay's address in the MTU](n-advertising-relay-passes-the-mtu.md), and keeps a gateway's own slow spell from lengthening its verdicts for a minute.

What is left to try is a limit on what outsiders send to one feeder.

**Test.** `TestADeadFeederIsListedBesideJammedChannels`, which is expected to fail.
