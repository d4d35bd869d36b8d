# A TLS chain that was cut short replaced the good one

Status: fixed.

## Found by

A model testing odd files and limits. A model testing the first fixes cut a longer chain between two certificates.

## How it showed

The agent logged a reload, and every client failed. Joined files with byte order marks did the same, and lost an authority of `--ca-file`.

## Cause

Go's decoder skips a damaged block.

## Fix

One reader counts the blocks of every PEM file, and a mark at the start of any line is dropped. A chain that lacks an intermediate which the one in use has is refused too.

## Cost

Dropping an intermediate on purpose takes a restart. An agent whose chain is already damaged exits 2 at its start.

## Tried in vain

Counting `BEGIN` anywhere refused a certificate that was commented out.

## Test

`TestNoChainThatIsCutShortReplacesAWholeOne`, `TestJoinedFilesWithByteOrderMarksLoseNoCertificate`, `TestACertificateThatIsCommentedOutIsNoDamage`.
