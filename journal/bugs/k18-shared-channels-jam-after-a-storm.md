# Shared channels jam after a storm

Status: open. Few requests about healthy gateways are refused now, unless the gateways have yet to find out that their channel is shared.

**Found by** the lab's sweeps.

**How it shows.** Where a feeder of 60 shares 1 to 2 Mbit/s, a storm has requests about the dead refused for up to half a minute, and a returning feeder takes 20 to 45 s to join.
On seeds 850001 to 850005 of `shared-channel` at 1,000, P9 was broken 0, 6, 3, 0 and 156 times. The last has 17 kbit/s a member. Before, five other seeds broke it 30 to 896 times.

That storm follows a cold start, which has taught the gateways to hold back. A fleet that has been calm for ten minutes had forgotten that. Its channels were then offered five times their rate, and twice 40 s later.
At 400 gateways that broke P4 or P9 1,544 times, and had living gateways given up 11 times. None was denied, but nothing rules that out. No scenario plays this: the ceilings were cleared by hand.

**Cause.** A storm's repair needs 14 to 20 s of the whole channel. Lost probes bring more probes, vetoes and relays, and clients keep asking for the dead.

**Fix, in part.** [Repair yields to lookups](../shared-channels.md), and polls for the dead yield to both. Joiners and jammed gateways [send less](../full-links.md).
Among jammed neighbors a search waits 1 to 3 s between its tries.

**Cost.** The overlay is exact after 15 to 39 s, where it took up to 29.

**Tried in vain.** Those two pages have the later attempts. These came before:

- A quicker cut for all who have jammed neighbors, with no trains in a jam, took P9's violations at 300 from 33 to 4. But it doubled the refusals of `storm-random`.
- Having the holders of a jammed neighbor take turns to introduce it does not keep P8. The others may have died unnoticed, or see no reason to speak. `TestAJammedNeighborIsIntroducedEverySecondWhoeverElseHoldsIt` guards that.
- Telling each member its share of the rate, as a bound: 11,611 gave up against 7,174, on two seeds with channels of 700 kbit/s.
- Having a gateway whose link is jammed [say that it is busy](../jams.md#slow-links-nothing-that-we-tried-helped) changed nothing.

**The first storm after a calm.** Gateways now [sound for a shared channel](../shared-channels.md#soundings) beforehand. At 300 gateways, after 11 calm minutes, that took the violations from 345 to none, and the requests given up from 2,726 to 2.
With 25 ms of jitter, 11 minutes are too few to find out: 331 violations, against 299. Most of such a channel know after two hours.

**Test.** `pacer/channel_test.go`, `TestAfterALongCalmOnlyThoseOnASharedChannelHaveACeiling`, `TestAFeederThatReturnsToASharedChannelHoldsBack`, and `TestADeadFeederIsListedBesideJammedChannels`, which is expected to fail.
