# The page retired a gateway that died while its dialog was open

Status: fixed.

## Found by
A model testing the status page.

## How it showed
A new outage was hidden. The page also kept refused tokens, led a feeder's token to refusals, showed a twin as plain, and did not find names that it had shown.

## Cause
The dialog sent a range. The API did not say why a token was refused, and names were kept only until a reload.

## Fix
The dialog names its gateways, and sends only their ids. Headers give a token's prefix, expiry and lack of rights. Only a token that has made a change is kept, and the tab keeps the names. The manual shows how a browser outlives a proxy's error.

## Cost
A request for each run of consecutive ids.

## Test
`TestOnlyTheGatewaysThatTheDialogNamedAreRetired`, `TestARefusedTokenChangesNothingAndABetterOneCanFollow`, `TestThePageOutlivesAWithdrawnTokenAndNamesAnExpiredOne`, `TestAFeedersTokenLeadsToThatFeeder`, `TestAShownNameIsFoundAfterAReloadAndAsAPhoneTypesIt`, `TestNoAddressOfATwinLooksPlain`.
