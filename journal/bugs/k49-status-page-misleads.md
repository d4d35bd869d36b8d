# The status page showed the wrong place, old results and wrong outcomes

Status: fixed.

## Found by
A model testing the status page in a browser at a phone's size.

## How it showed
- A dark feeder's shown name, "Feeder 05", gave district 05 in green. Names such as `F13` or "Watch Hill" were read as an id or a verb.
- "Feeder 03" put invented prefix lengths in the link, so that districts counted as feeders and could be retired.
- After a hidden tab, an old "Found" looked current for a round trip, and a sound agent "did not answer".
- A retirement that had timed out was made later with no word. One that could not be saved read "refused", and one that changed nothing looked done.
- In a list of over 256, the retired and cleanly stopped "went silent". A wide picture had no word of twins.
- The title kept its count without an agent. A name with U+202E reversed the address. `link_outage` blamed the own link when all others had been off.

## Cause
Shown names were tried last. Trust in a lookup went by its picture's contact alone. The dialog read only an answer's `reason`, and forgot a change when it closed. Only narrow ranges had the record's facts.

## Fix
- The whole text is first tried as a shown name, and those are fetched if the agent watches the fleet anyway. A feeder is spelled with two groups of digits. No link gains a layout that was invented, or guessed from a narrower range.
- A lookup is gray while a changed picture contradicts it. For 3 s after waking, silence is "Checking".
- A change's outcome is told on the page: its count, or that it is open and then how things stand.
- A long list reads the record for those it lacks, and a wide picture names the feeders with twins.
- The title has a count only while that is live. Names have boxes of their own. The warning names both causes.

## Cost
A text that may be a name costs a request or two before it is read, until the fleet's names are known. A long list with silent gateways costs two more.

## Tried in vain
Nothing.

## Test
`internal/ways/statuspage/truth_test.go`, in Chromium at 360 by 740. Each fails on the page of 0d917d4.
