# A watch stays synced while dead members show as up

Status: open. Crowds and outages are mended, but a change whose notices are all lost by chance still shows late.

**Found by** the simulator and the independent check, and listed by a model reading the journal.

**How it showed.** One of a crowd of watchers stayed `synced` for 27 s over a feeder that had died whole. With every notice lost, a change took 200 s to show, or half an hour in a watch of 60,000.

**Cause.** Three waits were added up: the rest between samples, the wait for an answer, and 10 s of doubt. And after a range had been out of reach, only the members that had been tried were asked again.

**Fix.** A watch is stale once nobody in or beside one of its ranges has been heard for 10 s, and samples rest for at most 5 s. When a member answers after 10 s or more, those near it that were not heard meanwhile are asked too.

**Cost.** The largest crowds sample up to twice as often.

**What is left.** Two gateways send each change four times over 16 s, twice through others. If all eight are lost while other members are heard, nothing tells the watcher. To bound that at 30 s, it must hear from every second member in that time, which is 1,000 questions a second for 60,000, against a budget of 320. Acknowledged news would end the chance for a watcher that can be reached again, but thousands cannot acknowledge, and earlier builds would not. It was not built.

**Test.** `TestOneOfACrowdDoesNotVouchLongForARangeThatHasDiedWhole`, now at 10 s, and `watch/lapse_test.go`, whose last test is expected to fail.
