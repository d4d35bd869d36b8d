# The history kept a running gateway dark once its picture was narrowed

Status: fixed.

## Found by

A model that [checked the history from outside](../independent-check-features.md), on real agents.

## How it showed

An agent with `--picture 0/0` was restarted with one district's prefix, while a gateway of another district was dark. That gateway returned.
`fernmoor outage --history` went on listing it as "still dark", with exit code 0, and no consumer's alarm would ever have ended.

## Cause

Only gateways of the present picture were restated.

## Fix

A gateway that the history leaves dark, and that the picture lacks, gets `unlisted`, as one that leaves the inventory does. It is restated if the picture is widened again.

## Test

`TestNobodyStaysDarkInTheHistoryOnceThePictureLacksThem` in runtime/store.
