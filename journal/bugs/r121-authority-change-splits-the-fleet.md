# A revocation while the authority is being replaced splits the fleet

Status: limit. That is so for the exclusion of a gateway, if the old authority's key is lost. The rest is fixed.

## Found by

A model testing certificates on real agents.

## How it showed

A revocation by the old authority after step 3 shut each gateway out at step 5. One by the new authority during step 2 shut out those that lacked its certificate. They were denied with no mark.
By reading, a new revoker's certificate in place of the old dropped every revocation.

## Cause

A key goes only to a gateway with the same revocations, and those depended on each gateway's `ca.crt`.

## Fix

`--renew` adds a *handover*, which is the revocation of no certificate. Once a gateway has refused them at step 5, all that hold it move what only earlier authorities have signed to a second register. That still revokes, but keys do not follow it. So the set is the same before and after step 5.
Agents then refuse the old authority. A stolen authority's entries lapse at step 5, and leave the disk. `--renew` leaves out over 90,112, which cures a full register.
Before an authority's first revocation, the agent calls the roll, and refuses if a gateway that is not being revoked says that it lacks the signer. Silence refuses nothing, and `--force` overrules.
A disk remembers the revokers that it has trusted, and keeps their revocations while their CA is trusted.
Until the new authority has signed anything, the command signs with the old one's key, which it finds through the new folder. That needs no roll call, so it also spares gateways that are dark, cut off or on 0.6.0. The new one's revocations have a higher version, so a repeat replaces such a one.
That holds though the new authority has enrolled gateways ahead of step 4. The old key's revocation of such a certificate would lapse at step 5 if step 3 were left out, so the command then exits 4 and asks for that step.
The word that step 5 has begun is signed. If `--renew` leaves revocations to lapse, it signs their count, and a gateway that holds fewer hands no key to a certificate of the old authority. At first that count also barred the certificates that the next change replaces, which a model found by reading.

## What is left

If the old key is lost, the new one signs. The roll call misses gateways that are dark or cut off. If step 2 has not reached one, it stays out until it has.

**The proof.** D trusts only the old authority. It returns, and greets a member M, which shows it a revocation of T under a key that D has never heard of. Then T greets D, with a certificate of the old authority.

1. The operator has lost the old key, and made that revocation with the new one. T is a thief. It must not get a group key that is made after its revocation.
2. No authority has been replaced. M has made the other key itself, and T is honest. No member can revoke a certificate, so D must go on serving T, for which it may be the only seed.

D's disk, and all that it can check, are the same in both for as long as T's other ways are cut: without the old key, the operator can sign nothing that M could not.
Run 2 demands that D hands T any group key that it has. So in run 1 the fleet must keep that key from D, which then cannot be a member, against P4 and P8.

**The answer is marked.** D knows that it has been shown revocations which it cannot check. After 5 s of that it says so in a signed hail. The member passes that on to all, and every answer that leaves D out says `partitioned`, until 90 s after its last hail. Beyond 32 such gateways, the rest share one range.
A recorded hail can keep that mark on D's id. A D that runs 0.6.1 sends none.

A member could not judge that by D's greetings alone: newcomers that wait to fetch many revocations look the same, and a crowd of them would have marked the whole fleet.

**A second, offline root** was not added. It helps only if it is kept apart from the first key, and then a copy of that key in its place does the same.
It would also be one more key that can enroll, and would change which certificate step 5 deletes.

## Cost

A roll call, of up to 80 s among 60,000, once for each authority. `--renew` changes the group key, is refused during a move from a key, and adds an entry to `/v1/revocations`. Renewing 49,000 takes about five minutes, since each 1,024 are confirmed.

## Tried in vain

At first the handover itself set those revocations aside. A model testing the fix showed that this split a fleet with 0.6.0 at once, and let a newcomer hand the key to a thief. It also showed that a roll call of 10 s ended too soon on slow links, and 50 s did too. So a renewal now exits 3 if the roll call does not finish, while a revocation goes ahead.

On paper only: admitting entries that cannot be checked lets any member fill the register. Giving the key to a gateway that cannot check a revocation lets it pass the key to the thief.
Refusing to enroll before step 3 needs a note in the folder, which a copy, or a renewal by 0.6.0, lacks. Signing with both keys leaves only the newer signature for a dark gateway to fetch.
Keeping whatever the disk holds, as the prototype did, shuts out every empty disk and cures no stolen authority.

## Checked by a second reader, a model

The proof shows that D cannot be given the group key. But the wrong answer is the fleet's unmarked `not_found`, and the two runs are alike only to D.
The fleet hears D's greetings, under a certificate that it trusts, and a fresh challenge would rule out a replay. So it can tell D from a dead gateway, and `retry` or a marked answer for that id would be true. Answers that leave out another fleet which is heard are marked already.
Once the answer is mended, the exclusion is a limit.

Another reader checked the mended answer. The test demands the mark from 30 s after the heal, which is P4's time, and that it ends after D's death. The proof holds for any design in which D must serve T.
It does not cover the missing mark of a D that runs 0.6.1, which the manual now names, nor a recorded hail, which is a known issue.

## Test

`TestEveryProcedureOfTheManualBearsFaultsAtEachStep` in lab/run/sim, `TestKeysFollowTheOldAuthorityUntilAGatewayDropsIt` and `TestANewcomerInStepFiveGivesNoKeyToAThiefWhoseRevocationLapses`. `TestARevocationDuringStepTwoSparesADarkGateway`, `TestNoRevocationSplitsAFleetWhoseAuthorityIsBeingReplaced` and `TestRevocationsOutlastTheirRevoker` in cmd/fernmoor. `TestARenewalLeavesAFullRegisterToLapse` in runtime/authority.
[The drills](../identity-drills.md) play all steps on real agents.
`TestARevocationDuringStepTwoSparesThoseBeyondACut` demands the mark for 25 minutes, and is marked for the exclusion.
