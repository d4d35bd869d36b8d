# A backhaul that blinked passed for a jam

Status: fixed.

## Found by
A model that traced the generated storms for refusals.

## How it showed
`backhaul` broke P9 on about one seed of four. All the refused ranges waited for the same few members, for over 10 s after the drop.

## Cause
A blink of a second cost each open challenge three or four tries, and the echoes were slow. That is what a full queue looks like, so about one gateway in twenty set a ceiling, and said that it was jammed. Its neighbors then allowed for heavy loss in its trial. It was no fade, since its own district was heard throughout.

## Fix
A full queue lets some retries through all the time, and a blink lets none and then all. So lost tries do not count if they began over half a second and a round trip before the first of a spell of such echoes. That holds only for a gateway that has joined, and does not know its link to be slow.

## Cost
On a path of over 0.35 s, the first wave of losses of a real jam is not counted either. That delay was not measured.

## Tried in vain
Nothing.

## Test
`TestTriesThatAreLostInABlinkShowNoJam`, which failed without the fix.
