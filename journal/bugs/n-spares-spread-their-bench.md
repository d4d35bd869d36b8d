# Two spares brought their bench's ids to the whole fleet

Status: limit. An earlier fix was undone, since it [lost a site's dead](n-restarted-site-forgets-its-dead.md).

## What is true of both

An agent that has no record of a gateway running now lists it as *never seen*, last and apart: it went dark before it was watched, or was never in this fleet. It stays in `dark` and in every count, with `never_seen`. So a program that follows 0.6.1's manual misses no dark gateway.
A list of its own was not built: such a program would never read it, and a new control center has never seen any gateway that died before it started.

## Proof for what remains

The bench's ids are still counted as dark, and named `silent` by ranges. A spare that kept a picture on the bench has seen them run, so its own list does not say `never seen`. The bench's retirements come along too.

Eight gateways have the fleet's network name, its key or authority, and its seeds, which they cannot reach. They form a fleet, are acknowledged, and lose power. Five start again, and later reach the seeds. The other three never run again.

- **Run A:** The eight stood on a bench, and the five are spares. The three were never in the fleet, so the list must not have them: dark means "once in the fleet".
- **Run B:** The eight stood at a new site whose backhaul was late, and the three have failed. The list must have them: "no dead gateway is forgotten because it looks like a bench's", and a complete list has all the dark.

Give both runs the same ids, addresses, random numbers and delays. Where a machine stands is no input to the program. So every byte of every disk and datagram is the same, for ever, since the three send no more. No wait helps, and any answer is the same in both.
A new address at the installation tells nothing either: a site may be renumbered when its backhaul comes.

Only what an operator gives differently can part the runs: a network name, [a key or authority](r080-bench-with-another-key.md), or an inventory. The proof covers no bench that differs in any of those, unless its spare last ran 0.6.0, whose folder does not name its key.

Run B's answer is given, since a hidden outage is silent, and a false one can be retired. That happens in every such run.

## Found by
A model testing the fixes of the outage record.

## How it showed
Two spares from a bench with the fleet's network name started at one site before their backhaul. Every roster of the fleet then had the bench's ids, as silent and dark.

## Cause
A stored roster was judged once, at the join, by the neighbors of that moment. The two vouched for each other.

## The fix that was undone
A roster that became trusted while its gateway was cut off, or was one of a handful with most seeds silent, is held back when it first meets an acknowledged gateway that it lacks.
After about 8 s it is judged again, by all who are in sight. If it lacks most of those, it keeps only the ones that run. No key has a part in this, so a rotation costs nothing.
On real agents, with benches of 3 and 6 and a fleet of 20, all 22 named a bench's id before, and none after.

## Cost
Such a roster answers no pull for those seconds, in most of which a sign would have silenced it anyway. Spares that outnumber the fleet keep their ids, and so does a bench that moves as a whole with its own seeds.

## Tried in vain
Nothing.

## Checked by a second reader, a model

The proof holds. I looked for an input that differs: the seeds, the addresses, the time for which the disks were off, and how many of the eight return. A site can match each. The test's bench has its own seeds, which a site can have too until its backhaul comes.
A folder of 0.6.0 does not name its key, so run B is then a site that had the bench's key until it was given the fleet's. The one answer that is true in both, `never seen`, is given.

## Test
`TestSparesThatStartBeforeTheirBackhaulHaveTheirBenchListedByAll` in protocol/roster has the present rule, and is marked.
`TestIDsThatOnlyADiskHasNamedAreShownApartAndStillCountAsDark` in ways/statuspage and `TestThoseThatWereNeverSeenAreListedLastAndCountedApart` in ways/cli have `never seen`.
