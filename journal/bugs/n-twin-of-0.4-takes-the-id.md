# A twin that runs 0d917d4 still takes an acknowledged gateway's id

Status: fixed.

**Found by** a model testing mixed fleets, on real agents.

**How it showed.** Twins of 0d917d4 started beside upgraded gateways with round trips of 2.8 s, whose neighbors then restarted. Of 12 twins, 7 were acknowledged and 3 originals withdrew. Lookups gave the twins unmarked. Of 12 upgraded twins, none was acknowledged.

**Cause.** A restarted neighbor holds whichever claimant echoes first, even if views list the id elsewhere. What then keeps a twin from answering and joining is in the twin's own build.

**Fix.** A claimant that is not acknowledged waits as a rival while any view lists its id at another address, or a remembered address for it is still being tried.

**Cost.** A gateway that restarts at a new address waits for that too, which can be a few seconds if its neighbors restart with it.

**Test.** `TestAnIdThatViewsListElsewhereIsNotGivenToTheFirstClaimant`.
