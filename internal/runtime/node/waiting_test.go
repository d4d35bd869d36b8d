package node

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestOnlyAStarvedAndCrowdedNodeEndsRequestsEarly(t *testing.T) {
	n := &Node{waiting: newWaitingRoom(), lag: lag{until: 1}}
	alone := n.timeToWork(300)
	for tag := range uint64(crowdOfClients) {
		n.waiting.admit(tag, client{})
	}
	crowded := n.timeToWork(300)
	if n.now = n.lag.until; alone != 300 || crowded != 200 || n.timeToWork(300) != 300 {
		t.Errorf("got %d alone, %d in a crowd and %d afterwards", alone, crowded, n.timeToWork(300))
	}
}

func TestAWaitingRoomFollowsTheFirstDeadline(t *testing.T) {
	room := newWaitingRoom()
	var answered []uint64
	done := func(answer search.Answer) { answered = append(answered, answer.Tag) }
	const late, early = 1, 2
	room.admit(late, client{done, 30})
	room.admit(early, client{done, 10})
	if room.deadline != 10 {
		t.Errorf("the first deadline is %d", room.deadline)
	}
	if room.passDeadline(10); room.deadline != 30 {
		t.Errorf("the next deadline is %d", room.deadline)
	}
	room.answer(search.Answer{Tag: early})
	room.answer(search.Answer{Tag: early})
	room.dismissAll(search.ReasonStopping)
	if !slices.Equal(answered, []uint64{early, late}) || room.deadline != agenda.Never {
		t.Errorf("answered %v, and the deadline left is %d", answered, room.deadline)
	}
}

func TestACrowdWhoseDeadlinesPassOneByOneIsLookedThroughSeldom(t *testing.T) {
	const crowd, apart, most = 20_000, 50 * time.Microsecond, 100
	room, looks := newWaitingRoom(), 0
	for tag := range uint64(crowd) {
		room.admit(tag, client{deadline: time.Duration(tag) * apart})
	}
	for ; room.deadline != agenda.Never && looks <= most; looks++ {
		room.passDeadline(room.deadline)
	}
	if looks > most {
		t.Errorf("it is looked through over %d times in a second", most)
	}
}
