# A block, and soon after it the loss of the last view, got a gateway denied

Status: open. A join or a crash after the block is fixed. With a fade of the blocked gateway or the judge as well, the model still denies.

**Found by** the model check. It has not been seen in the simulator or on real agents.

| How it showed in the model | Cause | Fix |
|---|---|---|
| A joiner displaced the judge from the only view that listed it, was acknowledged, and was denied | The joiner waited only for those in views. The displaced is named only in a referral | A join is not quick while a referred gateway in range has yet to answer |
| The judge condemned a blocked gateway, and then lost the only neighbor that listed it | A fresh verdict of its own skipped the veto that a dropped view leaves | A view that is dropped whole always leaves it |

**Cost.** See [the measured costs](../denial-costs.md).

**What is left.** Both runs need a pair that no relay connects, and so few neighbors that one view is the last.

- The blocked gateway fades just after the judge's verdict, and its last holder drops it from a view that is kept. A dead gateway leaves the views in just that way, so a veto there would add 2 s to denials in a storm. That was not tried.
- The judge fades while the joiner tries it, and the joiner gives the referral up.

**Test.** `WaitForReferrals` in the model, and two tests in `tenure/wall_test.go`. `TestABlockAndAFadeTogetherDenyNobody` is expected to fail.
