# An HTTP lookup of a twinned id was 200 `found`

Status: fixed.

## Found by
A model reading the project's known issues against its promises.

## How it showed
The commands and DNS refused an id that two gateways use. HTTP gave 200 with a `conflict` field, so a caller that went by the code might call the copy.

## Cause
The API dropped `ErrConflict`, on the view that JSON can carry the mark.

## Fix
A lookup, a far status and a batch's line are `retry`, with 503 where there is a code. They keep `conflict` and the other fields, so the Go client gives the same whole result as before, at once.

## Cost
A client of 0d917d4 asks a new agent again until its time is up, and then ends with a plain retry.

## Tried in vain
Nothing.

## Test
`TestNoWayOfAskingGivesAStolenGatewayAsAPlainAnswer`, `TestServerKeepsToTheDocument`.
