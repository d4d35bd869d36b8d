# A tag hid a twin across a cut

Status: fixed.

## Found by
A model testing the fixes of the clients.

## How it showed
Two agents each reached a gateway with one id, and only one of those had the tag. `range --tag` listed it and exited 0.

## Cause
Each agent filters by the tag, so the client never saw the other address.

## Fix
Gateways that one agent lists and another leaves out are listed again without the tag, for their conflicts.

## Cost
A plain range more for each page on which agents differ.

## Tried in vain
Nothing.

## Test
`TestATagHidesNoTwin`.
