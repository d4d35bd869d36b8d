# Clients that idle, or do not read, crowded others out

Status: fixed.

## Found by
A model testing crashes, hangs, leaks and guards, and one that followed up its leads.

## How it showed
Under a limit of 1,024 files, 1,100 idle clients locked out new ones and stopped saves. A DNS client that never read stayed open. One HTTP client that pipelined and did not read left room for 6 to 10 of 60 other lookups.

## Cause
Room was made only at 2,048 connections, whatever the limit on files. A write to a DNS client waits only once the kernel holds megabytes for it. One connection could take all the memory for questions.

## Fix
The limits on connections shrink in proportion if the process may open too few files, and 64 files are kept back. A DNS connection is reset once its client's window has been shut for 2 s. The last 768 KiB for questions go only to connections with none under way.

## Cost
Under a limit of 1,024 files there are 808 plain connections, 101 with TLS and 50 for DNS. One pipeline has about 400 lookups under way, not 430.

## Tried in vain
A cap on unsent bytes, or the kernel's own timeout of 2 s, would also close a client on a link with a 3 s round trip. Neither was built.

## Test
`TestConnectionsLeaveFilesForTheDisk`, `TestAClientThatAsksAndNeverReadsIsClosed`, `TestAPipelineLeavesRoomForOtherClients`.
