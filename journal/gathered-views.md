# Who needs a change of view, and how soon

**Problem.** At 60,000, a return's 7.7 million datagrams a second [filled every core](full-size.md). In `storm` at 8,000 a death took 1,151 datagrams and a return 1,086, against floors of 141 and 192.
We counted them by second, by whether the sender was joining, and by the function that had made each due.

| For one | Changes of view, and their echoes | Alarms, and their echoes | Word to witnesses and neighbors | Tries and helpers | New edges and hand-offs |
|---|---|---|---|---|---|
| Death | About 250 | 280, in two rounds | 220 | 250 | 30 |
| Return | About 600 | 20 | | 50 | 300 |

We had expected the joiners to send most. The survivors sent more: each gained a returner, then a nearer one, and told all its neighbors each time.

## The rule

A change is weighed for each neighbor, by that one's own view.

| It has | It goes | Confirmed |
|---|---|---|
| A gateway that the receiver lacks | At once. To a joiner within 0.5 s, if the table is in flux | Yes |
| The loss of one that the receiver could deny | Within 0.7 s, and to a witness at once | Yes |
| One that it would want if its other neighbors died | At once after a calm, else within 1.2 s | No |
| Anything else | Within 4 s, or 0.7 s after a loss | No |

Fleets of up to 64, gateways with 12 neighbors or fewer, and those beside 0.5.0 do as before.
The third row is what [denied a joiner](cheaper-repair.md) when it was last put off. Now a holder tells the joiner how long that word may still wait. One that goes by its own timer has heard a holder 1.4 s after it was placed, which is why the limit is 1.2 s.
With all of a returner's neighbors killed as it is acknowledged, none of 160 fleets of 90 denied it, before or after.

## What each change gains

`storm` at 2,000, with everything on but one, as the mean of two seeds.

| Left out | Death | Return | Storm p99; repair, s | Outcome |
|---|---|---|---|---|
| Everything | 1,046 | 918 | 2.67; 3.6 | |
| Nothing | 729 | 676 | 2.69; 4.0 | |
| The rule above | 795 | 877 | 2.67; 4.0 | Kept |
| Only its unconfirmed third row | 760 | 742 | 2.70; 4.2 | Kept |
| A second alarm within 4 s must name somebody new | 811 | 681 | 2.67; 4.2 | Kept |
| The link is proved only until the closing tries are covered | 752 | 662 | 2.71; 4.1 | Kept |
| Two doubts in one message count as one sign | 732 | 672 | 2.67; 4.1 | Kept, for upkeep |
| In a storm only four witnesses are told | 779 | 673 | 2.65; 3.8 | Lost: it slows repair by 0.3 s |
| In a storm only witnesses hear of a doubt at once | 761 | 683 | 2.67; 4.0 | Kept only for a full core |
| No change is confirmed by a joiner | 735 | 672 | 2.69; 4.0 | No gain |

Three small ones were not measured alone: no sample of a link that has just brought an echo, no samples of loss while tries are out, and knocks that double their pause in a large fleet. By the accounts they save about 45 for a death.
Asking three signs for an alarm, in place of two, cost about 0.07 s of storm p99 in one run, and lost.

## A lost removal handed out the dead

With fewer Syncs, one run never drained. A removal that was lost had been mended by the next confirmed change or alarm, if one came. Otherwise the copy listed the dead until the next sweep, and its holder kept trying them.
The same showed on real machines before any of this work. So removals that lift a veto are confirmed, and a gateway that misses a candidate probes the last views to list it.

A view that had dropped the dead and not yet named their successors made the fleet seem smaller: `mixed-storm` at 300 marked 58 answers, against none. So nothing waits over 0.7 s after a loss. These two gave back about 45 datagrams of a death.

## On full cores

The same storm with 100 gateways to a simulated core at speed 0.22, where turns wait up to 0.4 s:

| | Death | Return | Storm p99, s | Drained, s |
|---|---|---|---|---|
| Before, two seeds | 866 | 791 | 3.72 | 19, and never |
| With the above, five | 811 | 694 | 3.58 | 7.2 to 8.5 |
| And a gateway that lags tells only witnesses of a doubt, four. **Chosen** | 789 | 695 | 3.38 | 6.8 to 8.0 |
| And only four of those, five | 765 | 693 | 3.33 | 7.0 to 8.6 |

The last gains too little for the risk to a blocked gateway. Raising no alarm for ids among joiners saved 3% of a return, and was not kept.

## Upkeep

Its rise under load, from 105 to 144 bytes a second, was false alarms: two fifths of a calm fleet's repair. A range that lost two calls named both ids to their holders, and each of those took that for two signs.
An idle gateway sends 96 bytes a second. 65 of them are the probes of its two adjacent neighbors. Tenure, the roster and watches all time their waits by those, so **the aim of 45 is missed.**

## After garbage

With every table replaced, each gateway has few neighbors, and so had twelve helpers try its 24 silent addresses three times a second. That was a quarter of all datagrams in `garbage-only` at 1,000.
In a fleet whose roster is large, helpers and addresses now come to about 24 to 48 tries. Repair went from 10.3 to 7.7 s, in one run each. The 38.6 s on real agents was not measured again.

## In all

One run each of `storm` at 8,000. The second build also has the other changes of that time.

| | Death | Return | Upkeep, bytes a second | Exact after the deaths; the return, s | Join p99, s |
|---|---|---|---|---|---|
| Before | 1,151 | 1,086 | 151 | 3.9; 1.8 | 5.9 |
| At 49f23295 | 945 | 775 | 124 | 4.1; 1.4 | 5.6 |

## What is left

**The aim of 500 is missed for both.** One round of alarms is 200 datagrams for a death, the trials 250, and word to witnesses 210. Each cut that we tried there cost time.
A return still makes half as many edges again as it needs, since the district comes back over 2 s. A hand-off to an heir whose view has the pointer could be left out, for about 45. Junk in that view could then cut the overlay, so it was not built.
