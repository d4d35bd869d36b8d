package census

// FollowConversions takes the members that have become leaves off the fleet's size.
// It is given how many of the roster's ids are leaves now. If some are members again, the counts soon show it.
func (c *Census) FollowConversions(total int) {
	added := total - c.conversions
	c.conversions = total
	if size := max(c.size-added, c.roster.Most()-total, 1); added > 0 && size < c.size && c.intact() {
		c.lowerSize(size)
	}
}
