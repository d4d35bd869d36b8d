package profile

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

func TestRoundTrip(t *testing.T) {
	for _, p := range []Profile{
		{},
		{Name: `=SUM(A1) <b>Umspannwerk Süd</b>`, Ports: map[string]uint16{"dnp3": 20000, "iec-104": 2404}, Tags: []string{"b", "a=1"}},
		{Name: strings.Repeat("x", 253)},
	} {
		encoded, err := p.Encode()
		if got := Decode(encoded); err != nil || !reflect.DeepEqual(got, p) {
			t.Errorf("%+v came back as %+v, %v", p, got, err)
		}
	}
}

func TestEncodingIsStableAndSkipsUnknownKinds(t *testing.T) {
	const want = "\x01n\x02abp\x06ssh=22t\x01c"
	p := Profile{Name: "ab", Ports: map[string]uint16{"ssh": 22}, Tags: []string{"c"}}
	if encoded, _ := p.Encode(); string(encoded) != want {
		t.Errorf("got %q", encoded)
	}
	if got := Decode([]byte("\x01z\x03new" + want[1:])); !reflect.DeepEqual(got, p) {
		t.Errorf("got %+v", got)
	}
}

func TestBadProfilesAreRefused(t *testing.T) {
	for want, p := range map[string]Profile{
		"take 257 bytes":     {Name: strings.Repeat("x", 254)},
		"control characters": {Name: "a\x1b[2J"},
		"UTF-8":              {Tags: []string{"\xff"}},
		"not empty":          {Tags: []string{""}},
		"lowercase":          {Ports: map[string]uint16{"DNP3": 1}},
		"from 1 to 65535":    {Ports: map[string]uint16{"dnp3": 0}},
	} {
		if _, err := p.Encode(); !errors.Is(err, invalid.Err) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func FuzzDecodeGivesOnlyValidProfiles(f *testing.F) {
	f.Add([]byte("\x01n\x02a\np\x05ssh=0t\xffc"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := Decode(encoded[:min(len(encoded), 256)]).Encode(); err != nil {
			t.Error(err)
		}
	})
}
