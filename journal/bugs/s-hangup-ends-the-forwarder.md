# `SIGHUP` ended the forwarder in silence

Status: fixed.

## Found by
A model that tried other systems' faults on real agents.

## How it showed
It died with no line in its log, which systemd takes for a clean exit.

## Cause
Only the agent handled that signal.

## Fix
The forwarder logs that it needs no reload, and runs on.

## Cost
Closing its terminal no longer ends it.

## Tried in vain
Nothing.

## Test
`TestAHangupDoesNotEndTheForwarder`.
