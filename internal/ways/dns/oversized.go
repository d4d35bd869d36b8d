package dns

import (
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
)

const (
	maxOversized = 1024
	// mostInDatagram goes by the 16 bytes of the shortest record. It is more than a feeder has.
	mostInDatagram = MaxUDPBytes / 16
	// oversizedFor ends a note, in case a feeder has shrunk and its client cannot use TCP.
	oversizedFor = time.Minute
)

// oversized notes the size, and nothing else, of answers that were too big for
// plain UDP. The next such query is sent on to TCP at once, so that the fleet
// lists the feeder once and not twice.
type oversized struct {
	mutex sync.Mutex
	notes map[dns.Question]sizeNote
}

type sizeNote struct {
	bytes int
	taken time.Time
}

func noteKey(question dns.Question) dns.Question {
	question.Name = strings.ToLower(question.Name)
	return question
}

// exceeds reports whether the last answer to this question needed more room.
func (o *oversized) exceeds(question dns.Question, room int) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	note := o.notes[noteKey(question)]
	return note.bytes > room && time.Since(note.taken) < oversizedFor
}

func (o *oversized) note(question dns.Question, bytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if bytes <= dns.MinMsgSize {
		delete(o.notes, noteKey(question))
		return
	}
	if o.notes == nil || len(o.notes) == maxOversized {
		o.notes = map[dns.Question]sizeNote{}
	}
	o.notes[noteKey(question)] = sizeNote{bytes, time.Now()}
}

// tooWide reports whether a question is about more gateways than any datagram has room for. That needs no first answer to tell.
func (h *handler) tooWide(question dns.Question) bool {
	name, isFeeder := strings.CutSuffix(strings.ToLower(question.Name), "."+feederLabel+"."+h.resolver.zone)
	if !isFeeder || h.expected == nil {
		return false
	}
	ids, err := parseFeederLabel(name[strings.LastIndexByte(name, '.')+1:])
	return err == nil && h.expected(ids, mostInDatagram+1) > mostInDatagram
}
