# A relay that advertises passes an MTU of 576

Status: open.

## Found by

A tester of the core, on real agents.

## How it showed

A full datagram leaves such a relay with 557 bytes, where 548 fit, and so vanishes on such a path.

## Cause

Each datagram keeps room for a `Relay` or a `From`. A relay with `--advertise` adds both.

## Fix

None is merged. The change to `wrappingBytes` in [this patch](k18-send-less-into-a-jam.patch) keeps 9 bytes more, and is separate from the rest of it. The core has not been tested with that change alone.

## Cost

None yet.

## Tried in vain

Nothing.

## Test

`TestAFullDatagramFitsEveryPathThroughARelayThatAdvertises` in protocol/session, which is expected to fail.
