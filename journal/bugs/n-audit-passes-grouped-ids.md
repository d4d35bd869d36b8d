# The audit passed over ids in groups in a second column

Status: fixed.

**Found by** a tester of the record's and the audit's fixes, on real agents.

**How it showed.** Cells such as `0102-0000-0000-0009-A` or `0201:0000:0000:0009 (spare)` gave exit 0 and no note. So did `#N/A;Mill` and `#BLOCKED!` in a list, and an id with Swiss thousands marks or decimals above the header.

**Cause.** [The fix for IPv6 and SIM columns](n-audit-refuses-ipv6-and-sim-columns.md) dropped whatever might be one of those, and the list of spreadsheets' errors was short.

**Fix.** Only what parses as an IP address is dropped. Any other four groups give at least a note. More errors are known, also with cells after them.

**Cost.** A column of SIM numbers in groups gives a note.

**Tried in vain.** Taking any word in capitals between `#` and `!` for an error. The same tester showed that this refuses `#TODO!`. A row that begins with `########` is still a comment, as in a banner.

**Test.** `TestAnIDInGroupsInAnotherColumnIsNeverPassedInSilence` and `TestWhatASpreadsheetHasLeftOfAnIDIsABadRow`.
