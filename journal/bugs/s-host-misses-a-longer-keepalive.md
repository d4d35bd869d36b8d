# A host that had missed a leaf's longer keep-alive denied it

Status: fixed.

## Found by
The model that mended [the first wrong answers](../leaves-wrong-answers.md), by reading.

## How it showed
In the simulator, a site was cut off while a leaf's keep-alive was lengthened, and the other site then failed. Just after the heal, the leaf was denied with no mark.

## Cause
The host had waited out only the keep-alive of its own old list.

## Fix
It says how long it has waited, and the asker holds that against its own list.

## Cost
Up to four bytes in an answer that has a sure word.

## Tried in vain
Nothing.

## Test
`TestAHostThatHasMissedALongerKeepaliveIsNotBelievedToBeSure`.
