package instance

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// readAnswer reads a body. If that is a stream, each line goes to heard, and the answer lists those that it leaves up.
func readAnswer(source io.Reader, heard func(search.Answer)) (search.Answer, error) {
	up, waiting := map[fernmoor.ID]wire.Pointer{}, map[fernmoor.ID]bool{}
	for lines := json.NewDecoder(source); ; {
		var body answerBody
		if err := lines.Decode(&body); err != nil {
			return search.Answer{}, err
		}
		partial, id := search.Answer{Outcome: search.Partial, Partitioned: body.Partitioned}, body.ID|body.Gateway.ID
		if body.State != "" {
			delete(up, id)
			delete(waiting, id)
		}
		switch body.State {
		case fernmoor.StateUp:
			up[id] = wire.Pointer(body.Gateway.Peer)
			partial.Members = []wire.Pointer{up[id]}
		case fernmoor.StateWaiting:
			waiting[id], partial.Waiting = true, []wire.Pointer{{ID: id}}
		case fernmoor.StateDown:
			partial.Silent = []wire.Pointer{{ID: id}}
		default:
			return body.conclude(up, len(waiting))
		}
		heard(partial)
	}
}

func (b *answerBody) conclude(up map[fernmoor.ID]wire.Pointer, waiting int) (search.Answer, error) {
	answer, err := b.answer()
	if answer.Outcome == search.Complete && waiting > 0 {
		return answer, errors.New("a complete stream has left gateways waiting")
	}
	answer.Members = append(answer.Members, slices.SortedFunc(maps.Values(up), func(a, b wire.Pointer) int { return cmp.Compare(a.ID, b.ID) })...)
	return answer, err
}
