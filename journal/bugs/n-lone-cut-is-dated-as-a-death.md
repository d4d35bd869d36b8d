# A gateway that is cut off alone, and dies later, is dated from the cut

Status: limit. The date is that of the loss of sight, which is true in both runs.

## Found by
The author of [an earlier fix](k33-false-dates.md).

## How it showed
By argument. The list says `silent at` the time of the cut, though the gateway ran on.

## Cause
The agent dates the loss of sight, as the manual says.

## Proof
- **Run A:** The gateway loses power at noon, with no last gasp. It never runs again.
- **Run B:** Its only link fails at noon, both ways. It loses power at one, and never runs again.

Up to noon the runs are the same. After noon no datagram of it reaches anybody in either, and its disk is never read. So every other gateway has the same inputs for ever, and any date that an agent gives is the same in both.
As a time of death, run A demands noon and run B one o'clock. No single time is right in both, however long the answer waits.

Two answers are true in both. One is a span from noon to the present, which would leave every silent outage with no time, and breaks the promise that a witnessed outage has one. The other is the time at which sight was lost. That is what the manual defines `silent at` to be, and what is given.
So the date misleads only a reader who takes it for the time of death, and does so in every run like B.

The proof covers only a gateway that is cut off with no other that survives to tell, and that sends no goodbye that arrives. Where two or more come back from the cut, [the date becomes a span](r008-return-beyond-a-cut.md).

## Cost
None.

## Tried in vain
Not built: a span up to the present for every silent death. No outage would then have a time. [Where survivors show the cut](r008-return-beyond-a-cut.md), that is done.

## Checked by a second reader, a model

The proof holds. No neighbor's word, router's error or last datagram differs, since a link can fail beyond all that they see. A disk that is read later ends the outage, and the date with it.
The test can fail only if the date changes. The death is no input of the ledger, which is the point of the proof.

## Test
`TestAGatewayThatIsCutOffAloneIsNotDatedBeforeItsDeath` in runtime/ledger is marked.
