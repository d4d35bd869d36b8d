package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// A body may take as long as the narrowest supported link needs, but may not stall.
	leastBytesPerSecond = door.LeastBytesPerSecond
	bodyStallTimeout    = 10 * time.Second
	// A body comes to about bodyGrowth times its length, as text, as ids and as their answers, and no batch to more than maxBodyCostBytes.
	bodyGrowth, maxBodyCostBytes = 12, 11 << 20
)

// decode reads a JSON body of up to so many bytes. If it cannot, it has answered.
func decode(w http.ResponseWriter, r *http.Request, maxBytes int64, value any) bool {
	body := &upload{memory: charge{ctx: r.Context()}, control: http.NewResponseController(w), began: time.Now(), text: http.MaxBytesReader(w, r.Body, maxBytes)}
	switch err := body.decode(min(r.ContentLength, maxBytes), value); {
	case err == nil:
		_ = body.control.SetReadDeadline(time.Time{}) // The answer may outlast the time allowed for the body.
		return true
	case errors.Is(err, errTooMany):
		fail(w, err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		refuse(w, http.StatusRequestTimeout, "the body stalled for %s, or came at under %d bytes a second", bodyStallTimeout, leastBytesPerSecond)
	case errors.As(err, new(*http.MaxBytesError)):
		refuse(w, http.StatusRequestEntityTooLarge, "the body is larger than the limit of %d bytes", maxBytes)
	default:
		refuse(w, http.StatusBadRequest, "the body is not the JSON that this path takes: %.200s", err)
	}
	return false
}

// upload is a body that is given time and memory as it arrives, since its length may not be known beforehand.
type upload struct {
	memory    charge
	control   *http.ResponseController
	began     time.Time
	text      io.Reader
	readBytes int64
}

func (u *upload) decode(statedBytes int64, value any) error {
	// A client that states the length is refused before it sends anything.
	if err := u.reserveFor(statedBytes); err != nil {
		return err
	}
	decoder := json.NewDecoder(u)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if err != nil {
		return err
	}
	switch _, err = decoder.Token(); {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil, errors.As(err, new(*json.SyntaxError)):
		return errors.New("there is more after the first value")
	default:
		return err
	}
}

func (u *upload) Read(into []byte) (int, error) {
	earned := time.Until(u.began.Add(time.Duration(u.readBytes) * time.Second / leastBytesPerSecond))
	_ = u.control.SetReadDeadline(time.Now().Add(bodyStallTimeout + min(earned, 0))) // If it fails, so does the read.
	count, err := u.text.Read(into)
	u.readBytes += int64(count)
	if refusal := u.reserveFor(u.readBytes); refusal != nil {
		return 0, refusal
	}
	return count, err
}

func (u *upload) reserveFor(bytes int64) error {
	return u.memory.raise(int(min(bodyGrowth*bytes, maxBodyCostBytes)))
}
