# A member that only some trust holds up its feeder

Status: limit. The refusals after step 5 are fixed. The proof does not cover that step's last part.

## Found by

[An operator's trial](../operator-trial.md#a-second-pass).

## How it showed

In simulation. A member has missed step 4 of replacing the authority, and step 5 goes through the fleet with 2 s between reloads. Each gateway that has taken that step answers `retry` for the member and its feeder. All did so for 20 to 26 s after the last reload.

## Cause

The member was to give up the group key once most of its neighbors had refused it. But those that dropped it went silent, and it filled its table with others. They echo its calls, and refuse it only if they ask for its certificate.
So it had 16 to 22 neighbors, of which the refusers were never half, and kept the key until that changed. Meanwhile strangers passed on word that it answers.

## Fix

It also gives the key up if a member refuses it and no neighbor holds it any more. Whoever still trusts it hands the key back, so that repeats: eight times at once, and then every 5 s.

| In 12 simulated fleets of 24 and 60, with 2 to 6 s between reloads | |
|---|---|
| The last attempt of 3 s that is refused begins after the last reload | Within 8 s |
| One that still trusts it denies it | In 1 fleet, when 3 of 59 still did and no neighbor |

Those figures are from a form without the eight. With no pace at all, it took and gave up the key three times a second, with a write to its disk each time.

## Proof for the step itself

An agent has dropped the old authority. A gateway with a certificate from that authority calls, and one of its neighbors, or a third of the fleet, still trusts and reaches it.

- **Run A:** It is the honest member, which has missed step 4.
- **Run B:** The member is dead. A thief has the old authority's key, which is why that is being replaced, and has made a certificate for its id.

The thief can send all that the member would, so the runs look alike for as long as the step lasts.
In A, P8 forbids `not_found`, and a complete range without it. In B, P1 forbids `found`, and a range that lists it. So only `retry` is right in both, for the member and for any range that has it. That breaks P9 in every such run.

## Checked by a second reader, a model

It holds for what it claims. Asking the neighbors to vouch for the run from before step 5 does not help, since the thief can claim a restart.

## What is left

The proof ends once no neighbor, and under a third of the fleet, trusts the member. It could then be denied, and is still refused until the step is over.
It would have to stay away for longer, and so know that under a third trust it. It cannot count those without the key.

## Test

In lab/run/sim, `TestAMemberThatMissedItsEnrollmentHoldsUpNoRangeForTenSeconds` failed before with 2 s between reloads. `TestAMemberThatOnlySomeTrustIsNeitherFoundNorDeniedByTheOthers` is marked.
