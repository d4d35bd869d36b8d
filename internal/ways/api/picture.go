package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// rowBytes is what a gateway or a feeder takes in a picture.
const rowBytes = 256

func (h *handler) picture(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to", "district", "feeder", "cursor")
	ids, rangeErr := q.idRange()
	district, districtErr := q.bits("district")
	feeder, feederErr := q.bits("feeder")
	var picture fernmoor.Picture
	err := cmp.Or(queryErr, rangeErr, districtErr, feederErr)
	if err == nil {
		layout := fernmoor.Layout{District: district, Feeder: feeder}
		picture, err = h.Directory.Picture(fernmoor.PictureRequest{Range: ids, Layout: layout, Cursor: q.Get("cursor")})
	}
	if err != nil {
		fail(w, err)
		return
	}
	if !door.Reserve(r.Context(), (len(picture.Feeders)+len(picture.Gateways))*rowBytes) {
		fail(w, errTooMany)
		return
	}
	reply(w, http.StatusOK, answer.Picture(q.typedRange(), picture))
}

func (q query) bits(name string) (int, error) {
	bits, err := strconv.Atoi(q.Get(name))
	if q.Has(name) && err != nil {
		return 0, invalid.Errorf("%s %.40q must be the number of bits in its prefix, such as 16", name, q.Get(name))
	}
	return bits, nil
}

var errLeafRetires = invalid.Errorf("this agent is a leaf, so it keeps no retirements: ask a gateway that is not one")

// unlessLeaf refuses a change of the retirements at a leaf, where no later try would confirm it.
func (h *handler) unlessLeaf(change http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if h.Directory.Status().Leaf != nil {
			fail(w, errLeafRetires)
			return
		}
		change(w, r)
	}
}

func (h *handler) retire(w http.ResponseWriter, r *http.Request) {
	changeRange(w, r, unlessHungUp(r.Context(), h.Directory.RetireUnless), func(count int, failed *answer.Failed) any {
		return answer.Retired{Failed: failed, Count: count}
	})
}

func (h *handler) unretire(w http.ResponseWriter, r *http.Request) {
	changeRange(w, r, unlessHungUp(r.Context(), h.Directory.UnretireUnless), func(count int, failed *answer.Failed) any {
		return answer.Unretired{Failed: failed, Count: count}
	})
}

// unlessHungUp has a change look for its caller again after its own waits, which can take seconds.
func unlessHungUp(ctx context.Context, change func(fernmoor.Range, func() bool) (int, error)) func(fernmoor.Range) (int, error) {
	return func(ids fernmoor.Range) (int, error) {
		gone := false
		look := func() bool {
			gone = door.SeemsGone(ctx)
			return gone
		}
		count, err := change(ids, look)
		// Making sure takes too long to be done in the disk's turn.
		if gone && !door.HungUp(ctx) {
			return change(ids, look)
		}
		return count, err
	}
}

func changeRange(w http.ResponseWriter, r *http.Request, change func(fernmoor.Range) (int, error), body func(int, *answer.Failed) any) {
	q, queryErr := parseQuery(r, "prefix", "from", "to")
	ids, rangeErr := q.idRange()
	if err := cmp.Or(queryErr, rangeErr); err != nil {
		fail(w, err)
		return
	}
	count, err := 0, awaitHangUp(r.Context(), ids)
	if err == nil {
		count, err = change(ids)
	}
	conclude(w, err, body(count, answer.FailureOf(count, err)))
}

// hangUpFollows is how soon after a delayed request its hang-up mostly arrives, and hangUpTrails how soon if they travel together.
const hangUpFollows, hangUpTrails = 250 * time.Millisecond, 2 * time.Millisecond

// awaitHangUp fails if the caller has given up, as while the agent was paused. Made now, its change would overrule later ones, and take in later deaths.
// Only a range is worth the longer wait, since single ids come by the thousand.
func awaitHangUp(ctx context.Context, ids fernmoor.Range) error {
	if ids.From != ids.To {
		time.Sleep(hangUpFollows)
	} else {
		time.Sleep(hangUpTrails)
	}
	if door.HungUp(ctx) {
		return &fernmoor.RetryError{Reason: "nothing is changed: the caller has closed its connection", After: time.Second}
	}
	return nil
}

// parse reads what a person has typed, so that pages need no parser of their own.
func (h *handler) parse(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "text")
	question, textErr := answer.ParseQuestion(q.Get("text"))
	if err := cmp.Or(queryErr, textErr); err != nil {
		fail(w, err)
		return
	}
	reply(w, http.StatusOK, question)
}
