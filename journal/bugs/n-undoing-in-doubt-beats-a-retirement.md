## Fix
- Such a decision is now dated on the timeline that its gateway has, like any other. When the doubt ends, that gives it its age, so the later of the two stands.
- A restart in between loses that timeline. So every entry now names the retirements that it follows, as it did the undoings. One that does not name another has crossed it, and the list then says `order_unknown`, whatever the dates are.

The second also mended seed 330343 of the search, where a clock that was behind had hidden the crossing.

## Cost
An entry has up to 32 names of 4 bytes, for 16. A first undoing has one, where it had none.
An undoing that has crossed a retirement with no order now always says `order_unknown`. It used to say nothing if its date was the later.

## Test
`TestAnUndoingFromAFolderInDoubtIsOrderedLikeAnyOther` in lab/run/recorded.
