package directory

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// TagCounts sorts the running gateways of a range by the value of one tag.
type TagCounts struct {
	Tag string `json:"tag"`
	// Answered counts the gateways that were listed.
	Answered int `json:"answered"`
	// Values has the commonest first, and that names nobody. A gateway that has the tag with several values is in each of those groups.
	Values []Group `json:"values"`
	// Without lack the tag.
	Without []ID `json:"without"`
	// Unlisted and Partitioned are as in [Health].
	Unlisted    []Stretch `json:"unlisted"`
	Partitioned bool      `json:"partitioned,omitempty"`
}

// TagValues returns what follows the equals sign in each tag such as "firmware=2.1". The name alone has the empty value.
func (p Profile) TagValues(name string) (values []string) {
	for _, tag := range p.Tags {
		if before, value, _ := strings.Cut(tag, "="); before == name && !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

// CheckTagName reports whether gateways can be counted by a tag of this name.
func CheckTagName(name string) error {
	if name == "" || strings.Contains(name, "=") || len(name) >= MaxProfileBytes {
		return invalid.Errorf("%.80q is not the name of a tag: give what comes before its equals sign, such as firmware for firmware=2.1", name)
	}
	return nil
}

// RecordLister is a gateway or a client.
type RecordLister interface {
	Records(ctx context.Context, r Range, limit int, tags ...string) (PageOf[Record], error)
}

// CountByTag lists a range page by page, which calls each leaf unless the context is [WithMaxAge].
// Progress, unless nil, gets the count so far after each page. The counts hold all that was learned, also after an error.
// If two gateways use one id, only one is counted, and the error is [ErrConflict].
func CountByTag(ctx context.Context, from RecordLister, r Range, tag string, progress func(answered int)) (TagCounts, error) {
	counts := TagCounts{Tag: tag, Values: []Group{}, Without: []ID{}, Unlisted: []Stretch{}}
	if err := cmp.Or(CheckRange(r), CheckTagName(tag)); err != nil {
		return counts, err
	}
	byValue := map[string][]ID{}
	var failure error
	for next := &r.From; next != nil; {
		r.From = *next
		page, err := from.Records(ctx, r, DefaultLimit)
		if failure = cmp.Or(err, page.Contested(), failure); err != nil {
			counts.Unlisted = append(counts.Unlisted, Stretch(r))
			break
		}
		counts.add(page, byValue)
		if next = page.Next; progress != nil {
			progress(counts.Answered)
		}
	}
	for value, ids := range byValue {
		counts.Values = append(counts.Values, Group{Value: value, Count: len(ids), IDs: ids})
	}
	SortGroups(counts.Values, 1)
	return counts, failure
}

func (c *TagCounts) add(page PageOf[Record], byValue map[string][]ID) {
	c.Answered += len(page.Gateways)
	c.Partitioned = c.Partitioned || page.Partitioned
	for _, gateway := range page.Gateways {
		values := gateway.TagValues(c.Tag)
		if len(values) == 0 {
			c.Without = append(c.Without, gateway.ID)
		}
		for _, value := range values {
			byValue[value] = append(byValue[value], gateway.ID)
		}
	}
}
