# No alert fired while a picture was seldom complete

Status: fixed.

**Found by** two testers of the operator's tools, with Prometheus on a live fleet.

**How it showed.** With one gateway at 75% loss and others dark, neither `FernmoorGatewaysDark` nor `FernmoorPictureIncomplete` fired for 26 and 31 minutes.

**Cause.** The count of dark gateways is absent while the picture is incomplete, and its rule looked back 10 minutes. The other rule waits 15. A picture that is complete once in 10 to 15 minutes so restarts both. That was found by reading the rules, and the live runs were not repeated.

**Fix.** The count stands for 20 minutes.

**Cost.** If a picture stays incomplete, the ticket for its last count is raised beside the other for five minutes, and a standing one ends 10 minutes later.

**Tried in vain.** Nothing.

**Test.** "A picture is complete only once in 14 minutes", in `cmd/fernmoor/testdata/alerts_test.yml`.
