# The forwarder's and the clients' leads, tried

A model ran these on real agents, unless a row names a test.

| Lead, or thing seen once | Result |
|---|---|
| A forwarder that connects while its agent is cut off begins a needless epoch at the next restart | One epoch, in one run |
| Each run with `--from-now` and no new events begins an epoch | One epoch in three runs |
| A browser's `EventSource` stops for good behind nginx, and cannot see a 410 | True of the browser. The manual's code starts again: `TestTheManualsBrowserOutlivesAProxysErrorAndARestore` |
| A breaking link to the agent stalls a reset | So it did on 0.6.0: `TestAResetOutlastsABreakingLinkToTheAgent` |
| A hung disk under the state file holds forwarding up | On a frozen ext4, both deaths were delivered. A new epoch would wait, as the manual says |
| A trim can hide an `unlisted` for longer | Not run. By reading, [the head of a trimmed history](bugs/r111-outage-in-no-gap.md) has closed that window |
| A reset's cursor after a trim | [Fixed](bugs/n-reset-cursor-outlasts-a-trim.md) |
| A reboot with a full disk | [Fixed](bugs/n-reboot-on-a-full-disk-stops-forwarding.md) |
| A `down`'s `after` is later than the death | [True, and open](bugs/n-span-begins-after-a-late-up.md) |
| A watch is accepted after a last gasp | [Fixed](bugs/n-watch-after-a-last-gasp.md) |
| A gateway that is named again gets no `untagged` | [Fixed](bugs/r139-verdict-loses-its-mark.md) |
| A stream at a paused agent gets a 503 with no `next` | With a pause of 4 s, the command listed all, 3 times of 3. The API allows that answer |
| An agent that has just restarted marks its answers | None of 5 restarts, each 15 s after a heal and a death |

## The scripts and their tests

All 13 scripts of rows 135 to 140 pass, and 12 of their controls. That of `rule-3-does-not-mend-a-lost-reset` proves nothing: it needs the consumer to miss a message, and the forwarder now sends that one again.

The tests that the pages of rows 135 to 141 name were run on the code from before their fixes, and failed there. The exception is `TestADeathIsNotDatedByAnAgentThatLostItEarlier`, which guards against a mistake of the first fix, and was not run so.

## The seeded test

`TestConsumersEndWithTheTrueListWhateverBefallsEachParty` kills, stops, pauses, cuts off and restores each party and fills its disk, two troubles at a time. `-forward-seeds N` plays more seeds. A relay applies the quota, since Mosquitto has none on the rate. Mosquitto's own limit on a message's size is a further trouble, which has run on seed 1. The webhook runs inside the test, so its troubles are imitated. Seeds 1 to 46 passed, with and without restores, once the test allowed for how `mosquitto_sub` exits. So did `random_forward.py`, with 282 faults in two runs.

By reading, one way to a wrong list is left. A broker that is restored could deliver an old epoch that its consumer has never seen, which then leaves the present one. No seed has shown that.
