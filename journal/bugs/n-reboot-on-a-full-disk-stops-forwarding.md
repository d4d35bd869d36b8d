# A reboot with a full disk stopped forwarding

Status: fixed.

## Found by
The model that made resets resumable, by reading. It was in no release.

## How it showed
On a full tmpfs, a forwarder that was restarted with its agent sent nothing more.

## Cause
That begins a new epoch, which must be saved first, and a save needed room for a new file.

## Fix
A spare file keeps that room. When a save fails, the spare is overwritten and changes places with the state file.

## Cost
Both files end with 2 KiB of blanks. A file system that copies on write may have no room even so, and then the forwarder waits, as the manual says.

## Tried in vain
Files of just the size of their text. On a full ext4, the room that the spare gave up was taken, and the second reboot stopped forwarding.

## Test
`TestEpochsBeginOnAFullDisk`.
