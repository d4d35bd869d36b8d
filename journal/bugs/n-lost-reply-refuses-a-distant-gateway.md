# One lost reply had a distant gateway's lookup refused

Status: fixed.

**Found by** `TestNoPlotDeniesAnAcknowledgedGateway/a_distant_joiner`, which failed on 1 seed of 40: one lookup of 750 got no answer in 10 s.

**Cause.** The gateway has a round trip of 2.9 s, and is popular, so its keepers call it once a round trip for all who wait. In the traced lookup, the keeper's reply left after 3.8 s and never arrived.
Each retry then asked for word newer than itself. That takes up to two round trips more, though the keeper held word that was newer than the request.

**Fix.** Once a keeper has promised slow word and 3 s have passed, a retry says how old the word may be, as a range that is handed over always has. None of 60 seeds fails now.

**Tried in vain.** At first the age was set and not sent, since only ranges and hand-overs had the field. To date every retry so is untried, and might shorten other waits.
