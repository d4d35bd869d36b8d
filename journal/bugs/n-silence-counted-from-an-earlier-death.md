# A denial counted the silence from an earlier death

Status: fixed.

## Found by
A model that checked the record of real agents.

## How it showed
`silent_ms` said 135 s for a gateway that had died 5 s before. It had crashed once earlier, and had run at another address since.

## Cause
The denier dated the silence by its lost peer of that id. It had held the gateway only while those between them were dead, so it never met the next run, and nobody answered at the old address. The next storm gave it that range again.

## Fix
A lost peer's own date counts only if no other has been lost over 2 s later. Otherwise the last loss of any does, as for a gateway that the denier never held.

## Cost
`silent_ms` starts anew when the denier loses any other neighbor, so it is more often far below the truth.

## Test
`TestTheSilenceOfAGatewayThatHasMovedIsNotCountedFromItsEarlierDeath`, which gave 123 s for 34, and `TestALostPeerIsDatedByItsOwnLossOnlyUntilTheNextOutage`.
