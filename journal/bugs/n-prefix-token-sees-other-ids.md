# Traces and the bounds in replies named ids beyond a token's prefix

Status: fixed.

## Found by

A model testing certificates and tokens. Another saw the bounds.

## How it showed

A traced lookup listed every hop. `watched` in the outage list, and `ranges` in the history, had the agent's whole picture.

## Cause

Only requests were checked.

## Fix

Paths leave those ids out, and ranges are clipped to the prefix.

## Test

`TestNoReplyHasAnIDBeyondItsTokensPrefix`.
