package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func frame(kind uint8, fields []byte) []byte {
	return append(binary.AppendUvarint([]byte{kind}, uint64(len(fields))), fields...)
}

func TestWhatALaterBuildAddsIsSkipped(t *testing.T) {
	for _, message := range samples() {
		var c codec
		c.message(message)
		grown := frame(c.bytes[0], append(c.bytes[shortFrame:], 1, 2, 3))
		payload := slices.Concat(frame(64, make([]byte, 200)), frame(255, nil), grown, frame(62, []byte{1}))
		var got []string
		for decoder := new(Decoder); len(payload) > 0; {
			m, rest, err := decoder.Next(payload)
			if err != nil {
				t.Fatalf("%+v: %v", message, err)
			}
			if payload = rest; m != nil {
				got = append(got, fmt.Sprintf("%+v", m))
			}
		}
		if want := fmt.Sprintf("%+v", message); !slices.Equal(got, []string{want}) {
			t.Errorf("sent %s\n got %s", want, got)
		}
	}
}

func TestFieldsThatAnEarlierBuildLacksReadAsZero(t *testing.T) {
	var decoder Decoder
	whole := new(Encoder).Append(nil, &Handoff{To: 1, Nonce: 2, Alive: true, Hub: six.Address, Pointers: []Pointer{four}})
	if _, _, err := decoder.Next(whole); err != nil {
		t.Fatal(err)
	}
	got, _, err := decoder.Next(frame(whole[0], whole[shortFrame:][:8]))
	if want := (&Handoff{To: 1}); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %+v, error %v, want %+v", got, err, want)
	}
}

func TestMessagesOfEveryLengthFitTheirRoom(t *testing.T) {
	var encoder Encoder
	m := &Suspect{}
	empty := encoder.Room(m)
	for count := range 140 {
		encoded := encoder.Append([]byte{7}, m)[1:]
		got, rest, err := new(Decoder).Next(encoded)
		if err != nil || len(rest) > 0 || fmt.Sprint(got) != fmt.Sprint(m) || len(encoded) > empty+8*count {
			t.Fatalf("%d ids took %d bytes and came back as %v, error %v", count, len(encoded), got, err)
		}
		m.IDs = append(m.IDs, skipplus.ID(1)<<(count%64))
	}
}

func TestEncodingDoesNotAllocate(t *testing.T) {
	var encoder Encoder
	buffer := make([]byte, 0, MaxPayloadBytes)
	if allocations := testing.AllocsPerRun(10, func() {
		encoder.Append(buffer, &Handoff{To: 1, Pointers: []Pointer{four, six}})
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestAListIsCutToItsRoom(t *testing.T) {
	var encoder Encoder
	pointers := []Pointer{six, four, six, four}
	for room := range 100 {
		fitting := Fitting(pointers, room)
		used := encoder.Room(&Refer{Pointers: fitting}) - encoder.Room(&Refer{})
		if used > room || len(fitting) < len(pointers) && used+MaxPointerBytes <= room {
			t.Errorf("%d pointers take %d bytes of %d", len(fitting), used, room)
		}
	}
}

func TestPaddingChangesNoMessage(t *testing.T) {
	const size = 400
	for _, message := range samples() {
		payload := new(Encoder).AppendPadded(nil, message, size)
		got, rest, err := new(Decoder).Next(payload)
		if err != nil || len(rest) > 0 || len(payload) < size || fmt.Sprintf("%+v", got) != fmt.Sprintf("%+v", message) {
			t.Errorf("%+v in %d bytes reads as %+v, with %d left: %v", message, len(payload), got, len(rest), err)
		}
	}
}
