# A bad line of the callers file kept a withdrawn token working

Status: fixed.

## Found by

A model testing tokens. Another, testing the operator's tools, had `token` tear the file on a full disk.

## How it showed

With a stray word in the file, a deleted line went on working, with no warning, and the agent exited 2 at its next start.

## Cause

The file was taken whole or not at all, like a key file. But its old content grants more than the operator wants.

## Fix

The good lines always count, and nothing else does. A file that cannot be read has none. The agent runs on, and warns `bad_file`, as it now does for any bad key, token or TLS file.
A token on two different lines counts on neither, nor does a line whose limits an editor has wrapped. Files are looked at every 4.5 s, as 5 s and the pause for settling were over the promise.

`token` first appends blanks, then prints the token, and then writes its line over them.

## Cost

A wrong path for `callers` gives a locked API and a warning, where it gave exit 2.

## Test

`TestNoFaultOfTheCallersFileKeepsATokenOrStopsTheGateway`, `TestOnlyGoodLinesGrant`, `TestATokenThatCannotBePrintedCanBeMadeAgain`.
