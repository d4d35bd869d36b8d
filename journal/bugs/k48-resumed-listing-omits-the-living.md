# Resuming `All` as documented left out running gateways

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
A program resumed after the last id it saw, as the comment says. Its agent had been cut off, so it ended with 15 of 40 and no error.

## Cause
`Members` yielded a cut-off agent's pages and only then an error, which looked like that of a failed page. A later page's failure also dropped the earlier doubt. `range` did the like: its advice and its `next` resumed past marked pages.

## Fix
`Members` yields the error in place of a marked page, so what came before is always complete, and a conflict is joined to any later error. `range` resumes at the first marked page.

## Cost
`All` no longer lists a cut-off agent's own side. `Pages` does.

## Tried in vain
A sentinel error was not built: it would leave every existing program wrong.

## Test
`TestMembersStopsBeforeAPageThatIsCutOff`, `TestMembersKeepsAConflictWhenALaterPageFails`, `TestARangeFromACutOffAgentIsResumedAtItsStart`.
