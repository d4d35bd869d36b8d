package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// Picture is like [fernmoor.example/fernmoor.Gateway.Picture]. All agents keep the range watched, and the picture is that of one: of the
// first to answer that is live and not cut off, if there is any. Another agent's cursor gives a whole picture.
// For who is dark to all of them, use [Client.Outage].
func (c *Client) Picture(ctx context.Context, request directory.PictureRequest) (directory.Picture, error) {
	query := rangesQuery(request.Range)
	query.Set("district", strconv.Itoa(request.Layout.District))
	query.Set("feeder", strconv.Itoa(request.Layout.Feeder))
	query.Set("cursor", request.Cursor)
	return ask(ctx, c, question[directory.Picture]{try: func(ctx context.Context, a *agent) reply[directory.Picture] {
		var picture directory.Picture
		err := a.getOwn(ctx, "v1/picture", query, &picture, func() bool { return picture.Cursor != "" })
		if err == nil && picture.Status == directory.PictureLive && picture.Searched && !picture.Partitioned {
			return reply[directory.Picture]{picture, nil, final}
		}
		return ownReply(picture, asUnfit(err), false)
	}})
}

// ownReply ranks what an agent has seen by itself. Another may always have seen more.
func ownReply[Value any](value Value, err error, sure bool) reply[Value] {
	switch {
	case err != nil:
		return reply[Value]{value, err, worthOf(err, false)}
	case sure:
		return reply[Value]{value, nil, whole}
	}
	return reply[Value]{value, nil, cutOff}
}

// record is an agent's outage.
type record struct {
	directory.Outage
	agent *agent
	// cutBy is a time by which it was cut off, if it is.
	cutBy time.Time
	skew  skew
}

// rank is highest for one that is of the present and of most of the fleet.
func (r record) rank() int {
	switch {
	case r.Since.IsZero():
		return 0
	case r.Partitioned:
		return 1
	}
	return 2
}

// Outage is like [fernmoor.example/fernmoor.Gateway.Outage]. Given several agents, a gateway is dark only if none reaches it, and
// has the date of the last to lose it. Those about which they differ are looked up, and Complete needs that to succeed,
// and a list from each agent that is neither gone nor isolated. A list may take any time while it keeps arriving.
// [Config.Timeout], if set, bounds those lookups.
func (c *Client) Outage(ctx context.Context, ranges ...directory.Range) (directory.Outage, error) {
	outage, _, err := c.outage(ctx, ranges, false)
	return outage, err
}

// outage also returns those of the dark that some agent may yet reach. One that is to be retired
// has no bound on its lookups, and keeps those that only an agent beyond a cut has retired.
func (c *Client) outage(ctx context.Context, ranges []directory.Range, toRetire bool) (directory.Outage, []directory.ID, error) {
	var records []record
	best, err := ask(ctx, c, question[record]{
		thorough: true, long: true,
		try: func(ctx context.Context, a *agent) reply[record] {
			r, err := a.outage(ctx, ranges)
			return ownReply(r, err, r.Complete)
		},
		merge: func(replies []reply[record]) record {
			for _, r := range replies {
				if r.worth >= cutOff {
					records = append(records, r.value)
				}
			}
			return replies[0].value
		},
	})
	if err != nil && !isRetry(err) || len(records) == 0 || len(c.agents) == 1 {
		return best.Outage, nil, err
	}
	// Lookups would take as long again, and fill the queue that has stalled its list.
	if err != nil && c.timeout > 0 && slices.ContainsFunc(c.agents, func(a *agent) bool { return a.pulse.isStalled() }) {
		return directory.Outage{}, nil, err
	}
	if c.timeout > 0 && !toRetire {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	outage := joinRecords(records)
	beyond, listed := c.darkBeyondCut(ctx, outage, records)
	outage.Dark = distinct(append(outage.Dark, beyond...), idOfDark)
	reached, unsure := c.settle(ctx, c.disputed(ctx, outage.Dark, records), outage.Partitioned)
	dateCut(records, outage.Dark, reached)
	outage.Dark = slices.DeleteFunc(outage.Dark, func(d directory.Dark) bool { return has(reached, d.Gateway.ID) })
	// Near half of the fleet, neither side of a cut is marked. Then one agent reaches what the other has lost.
	cut := len(reached) > 0 || slices.ContainsFunc(records, func(r record) bool { return r.Partitioned })
	dateDeaths(outage.Dark, records, cut)
	sifted := true
	if !toRetire {
		outage.Dark, sifted = unretired(ctx, outage.Dark, records, true, c.timeFor(ctx))
	}
	outage.Complete = outage.Complete && err == nil && listed && sifted && len(unsure) == 0 &&
		!slices.ContainsFunc(records, func(r record) bool { return r.mayYetShowMore(ctx, cut) })
	return outage, unsure, nil
}

// dateCut goes by when the large side lost those that run beyond it, or else by each agent's last break.
func dateCut(records []record, dark []directory.Dark, reached []directory.ID) {
	var lostBy time.Time
	for _, d := range dark {
		if has(reached, d.Gateway.ID) && d.Time.After(lostBy) {
			lostBy = d.Time
		}
	}
	for i, r := range records {
		if records[i].cutBy = r.Since; !lostBy.IsZero() && lostBy.Before(r.Since) {
			records[i].cutBy = lostBy
		}
	}
}

// mayYetShowMore reports whether an agent that may be beyond a cut has no whole list of its side.
func (r record) mayYetShowMore(ctx context.Context, cut bool) bool {
	return cut && (r.rank() == 0 || r.Filling) && r.agent.atWork(ctx)
}

// joinRecords lists the dark of the records that rank highest. Of equals, the first gives the other fields.
func joinRecords(records []record) directory.Outage {
	best := slices.MaxFunc(records, func(a, b record) int { return a.rank() - b.rank() })
	outage := best.Outage
	outage.Dark = []directory.Dark{}
	for _, r := range records {
		if r.rank() == best.rank() {
			outage.Dark = append(outage.Dark, r.Dark...)
		}
	}
	outage.Dark = distinct(outage.Dark, idOfDark)
	return outage
}

// darkBeyondCut returns those that only an agent which is cut off has as dark, and that no agent lists. They may have come and gone on its side.
// Its other dark are most of the fleet, which is far cheaper to list than to look up. It reports false if that fails.
func (c *Client) darkBeyondCut(ctx context.Context, outage directory.Outage, records []record) (dark []directory.Dark, listed bool) {
	for _, r := range records {
		if r.Partitioned && r.rank() > 0 {
			dark = append(dark, r.Dark...)
		}
	}
	dark = slices.DeleteFunc(distinct(dark, idOfDark), func(d directory.Dark) bool {
		_, found := search(d.Gateway.ID, outage.Dark, idOfDark)
		return found
	})
	if len(dark) == 0 {
		return nil, true
	}
	living := c.takeCensus(ctx, directory.Range{From: dark[0].Gateway.ID, To: dark[len(dark)-1].Gateway.ID})
	if living.err != nil {
		return nil, false
	}
	return unretired(ctx, slices.DeleteFunc(dark, func(d directory.Dark) bool { return has(living.ids, d.Gateway.ID) }), records, false, c.timeFor(ctx))
}

// unretired leaves out those that one side of a cut has retired since they last ran or were unretired, which the other cannot know. It reports false if that fails.
// Of the side that is cut off, only what it has surely decided in the cut counts. The other may have undone the rest.
func unretired(ctx context.Context, dark []directory.Dark, records []record, cutOff bool, timeout time.Duration) ([]directory.Dark, bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, r := range records {
		if r.Partitioned != cutOff || cutOff && r.rank() == 0 || len(dark) == 0 {
			continue
		}
		retired, err := r.agent.retired(ctx, []directory.Range{{From: dark[0].Gateway.ID, To: dark[len(dark)-1].Gateway.ID}})
		if err != nil {
			return dark, false
		}
		// A clock that is ahead makes a retirement seem later than a run that another agent has seen.
		lead := r.skew.leadOver(records)
		dark = slices.DeleteFunc(dark, func(d directory.Dark) bool {
			at, found := search(d.Gateway.ID, retired, idOfDark)
			if !found {
				return false
			}
			retiredAt := retired[at].RetiredAt
			if cutOff && !retiredAt.After(r.cutBy) {
				return false
			}
			return !lastInService(d, records).Add(lead).After(retiredAt)
		})
	}
	return dark, true
}

// lastInService returns when any agent last saw a gateway run, or its retirement end. Each side of a cut knows only its own part.
func lastInService(d directory.Dark, records []record) time.Time {
	last := later(ranUntil(d), d.UnretiredAt)
	for _, account := range accountsOf(d.Gateway.ID, records) {
		last = later(last, later(ranUntil(account), account.UnretiredAt))
	}
	return last
}

func ranUntil(d directory.Dark) time.Time {
	if d.Witnessed {
		return d.Time
	}
	return d.After
}

// accountsOf returns what the records say of a gateway, each brought up to date by those that rank higher.
func accountsOf(id directory.ID, records []record) (accounts []directory.Dark) {
	for _, r := range records {
		at, found := search(id, r.Dark, idOfDark)
		if !found {
			continue
		}
		account := r.Dark[at]
		for _, better := range records {
			if at, found := search(id, better.Dark, idOfDark); found && better.rank() > r.rank() {
				account = widenOutdated(account, better.Dark[at])
			}
		}
		accounts = append(accounts, account)
	}
	return accounts
}

// widenOutdated treats an account as after a gap, if it stops short of a time at which a better one says that the gateway may have run.
func widenOutdated(d, better directory.Dark) directory.Dark {
	if !better.Time.After(d.Time) || !better.Time.After(d.Checked.Add(-directory.NoticeWithin)) {
		return d
	}
	d = widenTo(d, better)
	if d.Reason, d.Checked = "silent", better.Checked; better.After.After(d.After) {
		d.After = better.After
	}
	return d
}

// dateDeaths gives each of the dark the date that all records together allow.
func dateDeaths(dark []directory.Dark, records []record, cut bool) {
	for i := range dark {
		accounts := accountsOf(dark[i].Gateway.ID, records)
		var unretiredAt time.Time
		for _, account := range accounts {
			dark[i] = betterAccount(dark[i], account)
			unretiredAt = later(unretiredAt, account.UnretiredAt)
		}
		dark[i].UnretiredAt = unretiredAt
		dark[i].OrderUnknown = slices.ContainsFunc(accounts, func(d directory.Dark) bool { return d.OrderUnknown })
		if cut {
			latest := slices.MaxFunc(accounts, func(a, b directory.Dark) int { return a.Time.Compare(b.Time) })
			dark[i] = widenAcrossCut(dark[i], latest)
		}
	}
}

// betterAccount takes the one in which the gateway ran longer, unless the other has heard that same run say goodbye.
func betterAccount(a, b directory.Dark) directory.Dark {
	saidGoodbye := func(d directory.Dark) bool {
		return d.Reason != "silent" || d.First != nil && d.First.Reason != "silent"
	}
	switch {
	case a.Gateway.NeverSeen != b.Gateway.NeverSeen:
		if a.Gateway.NeverSeen {
			return b
		}
	case a.Gateway.Boot == b.Gateway.Boot && saidGoodbye(a) != saidGoodbye(b):
		if saidGoodbye(b) {
			return b
		}
	case ranUntil(b).After(ranUntil(a)):
		return b
	}
	return a
}

// widenAcrossCut dates a silence by the last to notice it. On one side of a cut, it shows nothing of what the gateway did on the other.
func widenAcrossCut(d, latest directory.Dark) directory.Dark {
	if d.Reason != "silent" || !latest.Time.After(d.Time) {
		return d
	}
	return widenTo(d, latest)
}

// widenTo moves a date's later bound to that of another account, and keeps what was seen.
func widenTo(d, latest directory.Dark) directory.Dark {
	d.First = cmp.Or(d.First, &directory.Sighting{Reason: d.Reason, Date: d.Date})
	if d.Witnessed {
		d.After = d.Time.Add(-directory.NoticeWithin)
	}
	d.Time, d.Witnessed, d.Seconds = latest.Time, false, latest.Seconds
	return d
}

// disputed returns those of the dark that some agent may reach: it does not vouch that they are dark, and is at work or is that gateway.
func (c *Client) disputed(ctx context.Context, dark []directory.Dark, records []record) (ids []directory.ID) {
	for _, a := range c.agents {
		var denied []directory.Dark
		vouches := false
		for _, r := range records {
			if r.agent == a && r.rank() > 0 {
				denied, vouches = r.Dark, true
			}
		}
		var undenied []directory.ID
		for _, d := range dark {
			if _, found := search(d.Gateway.ID, denied, idOfDark); !found {
				undenied = append(undenied, d.Gateway.ID)
			}
		}
		if len(undenied) > 0 && (vouches || a.atWork(ctx)) {
			ids = append(ids, undenied...)
		} else if own, _ := a.pulse.ownGateway(); has(undenied, own) && a.pulse.isAdrift() {
			ids = append(ids, own)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func idOfDark(d directory.Dark) directory.ID { return d.Gateway.ID }

func (a *agent) outage(ctx context.Context, ranges []directory.Range) (record, error) {
	query, dark, complete, filling := rangesQuery(ranges...), []directory.Dark{}, true, false
	for next := directory.ID(0); ; {
		var page directory.Outage
		query.Set("page", next.String())
		given := func() bool { return page.Dark != nil && (page.Next == nil || *page.Next > next) }
		askedAt := time.Now()
		response, err := a.fetchOwn(ctx, "v1/watch/outage", query, &page, given)
		dark, complete, filling = append(dark, page.Dark...), complete && page.Complete, filling || page.Filling
		if err != nil || page.Next == nil {
			page.Dark, page.Complete, page.Filling = dark, complete, filling
			return record{Outage: page, agent: a, skew: skewOf(response.date, askedAt)}, err
		}
		next = *page.Next
	}
}

// getOwn asks for what an agent knows by itself. Given tells the answer from another server's.
func (a *agent) getOwn(ctx context.Context, path string, query url.Values, body any, given func() bool) error {
	_, err := a.fetchOwn(ctx, path, query, body, given)
	return err
}

func (a *agent) fetchOwn(ctx context.Context, path string, query url.Values, body any, given func() bool) (response, error) {
	response, err := a.fetch(ctx, call{method: http.MethodGet, path: path, query: query}, body)
	if err == nil && (response.code != http.StatusOK || !given()) {
		err = a.refusal(response)
	}
	return response, err
}

func rangesQuery(ranges ...directory.Range) url.Values {
	query := url.Values{}
	for _, r := range ranges {
		query.Add("from", r.From.String())
		query.Add("to", r.To.String())
	}
	return query
}
