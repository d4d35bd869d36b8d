# A faster control center

The lookups that an agent with a raised budget takes as errands need no goroutine each.
