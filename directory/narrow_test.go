package directory_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// narrowLink carries 120 gateways a second, and gives up after 10 s.
type narrowLink struct{ directory.Pager }

func (l narrowLink) Range(ctx context.Context, r directory.Range, limit int) (directory.Page, error) {
	page, err := l.Pager.Range(ctx, r, limit)
	takes := time.Duration(len(page.Gateways)) * time.Second / 120
	if time.Sleep(min(takes, 10*time.Second)); takes > 10*time.Second {
		return directory.Page{}, &directory.RetryError{Reason: "no answer in time"}
	}
	return page, err
}

func TestAListingCrossesANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		count, began := 0, time.Now()
		for _, err := range directory.Members(t.Context(), narrowLink{directorytest.NewFake(60, 40)}, directory.Prefix(0, 0)) {
			if count++; err != nil {
				t.Fatal(err)
			}
		}
		if count != 2400 || time.Since(began) > 20*time.Second {
			t.Errorf("got %d in %s", count, time.Since(began))
		}
	})
}

func TestOneThatIsNamedAgainWithoutItsTagIsUntagged(t *testing.T) {
	request := directory.StreamRequest{Tags: []string{"recloser"}}
	tagged, bare := directory.Line{State: directory.StateUp}, directory.Line{State: directory.StateUp}
	tagged.Gateway.Tags = request.Tags
	var got []directory.State
	for line, err := range request.Filter(func(yield func(directory.Line, error) bool) { _ = yield(tagged, nil) && yield(bare, nil) }) {
		if got = append(got, line.State); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []directory.State{directory.StateUp, directory.StateUntagged}) {
		t.Errorf("got %v", got)
	}
}
