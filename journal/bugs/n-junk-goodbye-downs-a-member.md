# After junk, a goodbye of no run had a member reported `down`

Status: fixed.

## Found by
The saved case `seed-echo-restarts-the-knocks-of-an-outage`, in one replay of 16.

## How it showed
10 s after junk, a watch said that a running gateway had left.

## Cause
A watcher that finds junk forgets its members' boot numbers. A goodbye with the boot number zero then matched.

## Fix
A member whose boot number is not known takes no goodbye.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAGoodbyeOfNoRunDownsNobodyAfterJunk`.
