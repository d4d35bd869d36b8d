# The status page misled about leaves, twins and gateways that it had not watched

Status: fixed.

## Found by
A model that tried the status page on 34 real agents, in Chromium.

## How it showed
1. A member that had just stopped "was never in this fleet", on a page that had not been watching it.
2. A leaf's page gave three hints for a search by name, all of which fail there, and "no sure answer yet" for what can never work.
3. A dead leaf stayed "Found", and green by its name, with no word of how old that may be.
4. With no host, a center's page said that it was cut off from most of the fleet. The leaf's own badge was only amber.
5. `why` showed one of two twins, as running.
6. The denial of a name had no age, and was never asked again.
7. `Why ID`, `why NAME` and `#tag` gave nothing, or an error about hex digits.
8. The dialog for a retirement came back after a change of tokens.
9. A meter covered its text, hosts counted as a feeder, and one time had a 12-hour clock.

## Cause
The page did not use what its agent says of itself, and took the lack of a record for evidence. `why` had no field for a conflict.

## Fix
It says that such a gateway was dark when first watched, and shows its last word from `why`. It knows whether its agent is a leaf, or has no host. A leaf's lookup shows its age, and lists say how late they learn of a leaf's death. `why` has `conflict`. A denied name is asked again. The smaller faults are each mended where they lay.

"Not watched from" may still begin a few seconds before the page last said "Up to date". That is the earliest time for which the record cannot vouch.

## Cost
One `why` for each lookup of a gateway that was dark before it was watched.

## Tried in vain
Nothing.

## Test
`internal/ways/statuspage/wording_test.go`, in a real browser, and `TestThePageOutlivesAWithdrawnTokenAndNamesAnExpiredOne`, which used to demand the dialog's return.
