# A block, and soon after it the loss of the last view, got a gateway denied

Status: fixed.

**Found by** the model check. It has not been seen in the simulator or on real agents.

| How it showed in the model | Cause | Fix |
|---|---|---|
| A joiner displaced the judge from the only view that listed it, was acknowledged, and was denied | The joiner waited only for those in views. The displaced is named only in a referral | A join is not quick while a referred gateway in range has yet to answer |
| The judge condemned a blocked gateway, and then lost the only neighbor that listed it | A fresh verdict of its own skipped the veto that a dropped view leaves | A view that is dropped whole always leaves it |
| The judge faded while a joiner tried it, and came back with its tenure | The joiner gave the referral up, and was acknowledged at once | It then waits as long as a tenure needs |
| The blocked gateway faded just after the judge's verdict, and its last holder dropped it from a view that was kept | The fresh verdict skipped the veto there too | It does not in a small fleet, or near a slow link or a relay |

**Cost.** See [the measured costs](../denial-costs.md).

**Tried in vain.** That veto in all fleets. Storms at 400 were no slower, since views mostly drop the dead before their verdict. But with hundreds of watchers of one feeder a view lagged, and a crash took over 7 s to show, against 6.0.

**The last two cases.** Both need a pair that no relay connects, and one view that is the last.

| Case | Fix | Clauses of the model |
|---|---|---|
| A fade after a verdict, in a large fleet | A holder that heard the gateway while another missed it says so on the Sync that drops it, and that outranks the verdict. So does a view that gains it after the verdict | `VetoOfWitnesses`, `VetoOfNewViews` |
| A joiner is acknowledged on the old consent of one that has crashed, and one that has condemned it | Consent lapses after 1.5 s and twice the slack that the joiner has stated. A wait counts only if one of those who held the joiner at its start still does, and has just been heard | `ConsentLapses`, `HeldThroughout` |

In each case the model refuted the first clause alone.

**Test.** `TestNoAcknowledgedGatewayIsDenied` and `TestEachClauseAndAssumptionIsNeeded` in the model, `tenure/wall_test.go`, `tenure/verdict_test.go` and `join/consent_test.go`.
