package cli

import (
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestEachAnswerWithAMarkedAddressSaysSoAndSucceeds(t *testing.T) {
	fleet, id := directorytest.NewFake(1, 300), directorytest.FeederID(1, 290)
	fleet.Marks = fernmoor.AddressMarks{Relayed: []fernmoor.ID{id}, Translated: []fernmoor.ID{id}}
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	for _, mark := range []string{"relayed", "translated"} {
		text, field := id.String()+" is "+mark, `"`+mark+`":["`+id.String()+`"]`
		for command, want := range map[string]string{
			"lookup " + id.String(): text, "lookup --json " + id.String(): field,
			"range 0/0": text, "range 0/0 --profile": text, "range 0/0 --json": field,
			"range 0/0 --stream": "(" + mark + ")", "range 0/0 --stream --json": field,
		} {
			if code, output := askAgent(t, server.URL, command); code != 0 || strings.Count(output, want) != 1 {
				t.Errorf("%s: got %d, %s", command, code, output[max(0, len(output)-500):])
			}
		}
	}
}
