package node

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

func TestAWaitingRoomFollowsTheFirstDeadline(t *testing.T) {
	room := newWaitingRoom()
	var answered []uint64
	done := func(answer gateway.Answer) { answered = append(answered, answer.Tag) }
	late, early := room.admit(client{done, 30}), room.admit(client{done, 10})
	if room.deadline != 10 {
		t.Errorf("the first deadline is %d", room.deadline)
	}
	if room.passDeadline(10); room.deadline != 30 {
		t.Errorf("the next deadline is %d", room.deadline)
	}
	room.answer(gateway.Answer{Tag: early})
	room.answer(gateway.Answer{Tag: early})
	room.dismissAll(gateway.ReasonStopping)
	if !slices.Equal(answered, []uint64{early, late}) || room.deadline != agenda.Never {
		t.Errorf("answered %v, and the deadline left is %d", answered, room.deadline)
	}
}
