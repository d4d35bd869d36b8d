# The audit dropped rows with no word

Status: fixed.

## Found by
A model testing the clients, and one that followed up its leads.

## How it showed
A file that was sorted with its header, or joined from two exports, lost all rows above the header. A stray quote swallowed the rows below it. Both exited 0 over dead gateways. Subtotals such as "Mill Lane Count,6" were audited as ids.

## Cause
All above the header was taken for titles, unread. The check for an open quote stopped at the first other fault of the line, and passed two stray quotes that pair up. Only the word total marked a subtotal.

## Fix
One rule: a row is left out only if it holds no id. Rows above the header are audited. A quoted cell whose lines would give an id, a row with extra cells and a second id, and a row that could be a total or a gateway are bad rows. Comments of a list are removed before quotes are read.

## Cost
A remark that has an id alone on one of its lines makes its row a bad one.

## Tried in vain
Reading every row above the header as data would turn a title such as May,2027 into the gateway 2027. That gets a note instead.

## Test
`TestNoIDIsLostWithoutAWord` (5,000 seeded files, shuffled, joined and quoted), `TestRearrangedFilesReadWhole`, `TestRowsThatCouldHideAGatewayAreReported`.
