package scenario

// mostStreamed is one page. A longer range is asked for page by page, since its client's patience begins anew with each.
const mostStreamed = 256

// Streams reports whether a request's client asks for a stream. Every second range does, so each run tests both ways of asking.
func (p *LinkPlan) Streams(r Request) bool {
	return r.IsRange && r.Row%2 == 1 && p.place(r.Range.To)-p.place(r.Range.From) < mostStreamed-1
}
