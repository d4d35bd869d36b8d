# Two unrelated troubles hold all of a fleet's dead for 20 s

Status: fixed.

## Found by
A model that worked on holds, in the simulated phase of trouble at 1,000 gateways.

## How it showed
One fleet had 238 of 1,686 requests late, where others had 27 to 67. Half of its dead were denied only after 12.4 s.

## Cause
A gateway that was blocked one way extended a hold, and 8 s later a neighbor of a flapping one did too. Their dates lay 15 s apart, and yet they seconded each other.
Copies with slightly different dates then filled each gateway's list. Merging gave an extension's length to later moments.

## Fix
An extension needs a second about the same moment. A full list merges an extension only with another, and keeps the later end. That fleet then had 25 late. [The page on second words](../second-word.md) has the rest.

## Cost
Two witnesses of one block must date it within 6 s of each other, or more among slow links.

## Tried in vain
Nothing.

## Test
`TestOnlyAnExtensionOfTheSameMomentSecondsAnother` and `TestAFullListOfHoldsExtendsNoLaterMoment`.
