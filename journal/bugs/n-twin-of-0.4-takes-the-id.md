# A twin that runs 0d917d4 still takes an acknowledged gateway's id

Status: fixed.

**Found by** a model testing mixed fleets, on real agents.

**How it showed.** Twins of 0d917d4 started beside upgraded gateways with round trips of 2.8 s, whose neighbors then restarted. Of 12 twins, 7 were acknowledged and 3 originals withdrew. Lookups gave the twins unmarked. Of 12 upgraded twins, none was acknowledged.

**Cause.** A restarted neighbor holds whichever claimant echoes first, even if views list the id elsewhere. What then keeps a twin from answering and joining is in the twin's own build.

**Fix.** A claimant that is not acknowledged waits as a rival while any view lists its id at another address, or a saved address for it is still being tried. That ends after 4 s, by when the slowest holder has echoed.

On real agents, twins of 0d917d4 were acknowledged 8 times of 8 before, and now never.

**Cost.** A gateway that restarts at a new address can wait that long too. A run of six slow gateways that restart and move every second (`links` seed 18) has a refusal in 34 replays of 100, against 24.

**Tried in vain.** Waiting for as long as a view lists the other address made that 54. Passing over addresses whose verdict was seen here made it 61.

**Test.** `TestAnIdThatViewsListElsewhereIsNotGivenToTheFirstClaimant`.
