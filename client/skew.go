package client

import (
	"net/http"
	"time"
)

// skew bounds how far an agent's clock is ahead of this machine's. The zero value says nothing.
type skew struct {
	least, most time.Duration
	known       bool
}

// skewOf takes the Date of an answer that has just come. That is cut to whole seconds.
func skewOf(date string, askedAt time.Time) skew {
	at, err := http.ParseTime(date)
	return skew{least: time.Until(at), most: at.Add(time.Second).Sub(askedAt), known: err == nil}
}

// leadOver returns the most by which a clock is ahead of any record's, among those that it is surely ahead of.
func (s skew) leadOver(records []record) (lead time.Duration) {
	for _, r := range records {
		if s.known && r.skew.known && s.least > r.skew.most {
			lead = max(lead, s.most-r.skew.least)
		}
	}
	return lead
}
