package census

// A revoked gateway is no part of the fleet, so those who are left are not cut off from it.
// But a revocation names only a certificate, which may have long been out of use. The neighbors are a sample of how many were running.

// sampleSlack is how many times its share of the neighbors a revocation may have taken of the fleet.
const sampleSlack = 2

// FollowRevocations takes those who have just been shut out off the fleet's size.
// It is given the number of all revocations, and how many neighbors the new ones have expelled.
// If that takes too many off, the counts soon show it.
func (c *Census) FollowRevocations(total, expelled int) {
	added := total - c.revocations
	c.revocations = total
	if added <= 0 || expelled == 0 || !c.intact() {
		return
	}
	sampled := sampleSlack * c.size * expelled / (expelled + len(c.table.Neighbors))
	c.lowerSize(max(c.size-min(added, sampled), 1))
}
