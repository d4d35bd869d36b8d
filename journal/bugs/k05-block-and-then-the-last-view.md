# A block, and soon after it the loss of the last view, got a gateway denied

Status: open. A join, a crash or a fade after the block is fixed. With a block and a crash during a join, the model still denies.

**Found by** the model check. It has not been seen in the simulator or on real agents.

| How it showed in the model | Cause | Fix |
|---|---|---|
| A joiner displaced the judge from the only view that listed it, was acknowledged, and was denied | The joiner waited only for those in views. The displaced is named only in a referral | A join is not quick while a referred gateway in range has yet to answer |
| The judge condemned a blocked gateway, and then lost the only neighbor that listed it | A fresh verdict of its own skipped the veto that a dropped view leaves | A view that is dropped whole always leaves it |
| The judge faded while a joiner tried it, and came back with its tenure | The joiner gave the referral up, and was acknowledged at once | It then waits as long as a tenure needs |
| The blocked gateway faded just after the judge's verdict, and its last holder dropped it from a view that was kept | The fresh verdict skipped the veto there too | It does not in a small fleet, or near a slow link or a relay |

**Cost.** See [the measured costs](../denial-costs.md).

**Tried in vain.** That veto in all fleets. Storms at 400 were no slower, since views mostly drop the dead before their verdict. But with hundreds of watchers of one feeder a view lagged, and a crash took over 7 s to show, against 6.0.

**What is left.** Both need a pair that no relay connects, and one view that is the last.

- The fade after a verdict, in a large fleet on quick links. There all the holders and helpers must first have failed to vouch.
- A joiner is held by the judge and by one other. That one crashes, the judge is blocked from the joiner and condemns it, and the joiner is acknowledged on their old consent. A wider search of the model found this last, and no fix was tried.

The model has no [named vetoes](../vetoes.md). In the first case, a holder that heard the gateway after the accusation now lodges one, which outlasts the fade. If none did, [no wait can mend it](../vetoes.md#what-no-wait-can-mend).
The fourth fix above now applies in small fleets and beside 0.5.0 only.

**Test.** `WaitForReferrals`, `WaitAfterSilence` and `VetoOutlastsVerdicts` in the model, and four tests in `tenure/wall_test.go`. `TestABlockAndAFadeTogetherDenyNobodyWhereWaysAreMany` and `TestABlockAndACrashDuringAJoinDenyNobody` are expected to fail.
