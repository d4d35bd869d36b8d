# Junk kept a small fleet marked for over a minute

Status: fixed. It came with [the mark for a whole site](n-site-marked-only-in-part.md), and was in no release.

## Found by
A model that ran `TestJunkLeavesNoWarning` on other seeds.

## How it showed
On 13 seeds of 30, one to three of 12 gateways stayed `partitioned` for 5 to 25 s beyond the test's limit.

## Cause
Junk passed for a far neighbor's word of a silent seed, until that neighbor was next heard.

## Fix
In a small fleet that has not been counted, the audit probes the neighbors whose word marks it. No seed of 60 then failed.

## Cost
None, since [a check](n-junk-pointers-mark-their-holder.md) has replaced those probes.

## Tried in vain
Nothing.

## Test
`TestJunkLeavesNoWarning` with `-seed 4`, and with its own seed since the fix for [founders in a merge](n-founded-as-a-merge-begins.md).
