//go:build linux

package main

import (
	"net/http"
	"os/exec"
	"strings"
)

func (f *fleet) expectExit(api, args string, code int, prints string) {
	cmd := exec.Command(f.program, strings.Fields(args)...)
	cmd.Env = []string{"FERNMOOR_API=" + api}
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(output), prints) {
		f.saw("command", "fernmoor %s: want exit code %d and %q, got %v: %.200s", args, code, prints, err, output)
	}
}

// probeInterfaces tries the documented exit codes and error answers on the calm fleet.
func (s *schedule) probeInterfaces() {
	api, live, dead := s.live()[0].api, s.agent(s.hot), s.founders[0].String()
	for _, c := range []struct {
		args   string
		code   int
		prints string
	}{
		{"lookup " + live.ID.String(), 0, live.Address},
		{"lookup --json 0x" + strings.ToUpper(strings.TrimLeft(live.ID.String(), "0")), 0, live.Address},
		{"range 0/0", 0, live.Address},
		{"range " + live.ID.String() + " " + live.ID.String(), 0, live.Address},
		{"status", 0, "healthy"},
		{"lookup " + dead, 1, ""},
		{"lookup pylon", 2, "pylon"},
		{"range 0101/16", 2, "0101000000000000/16"},
		{"status --api 127.0.0.1:1", 4, ""},
	} {
		s.expectExit(api, c.args, c.code, c.prints)
	}
	for _, query := range []string{"/pylon", "/1?timeout=61s", "/1?color=red", "?from=2&to=1", "?prefix=0/0&limit=4097", "?prefix=1/16"} {
		var got answer
		r, err := call(http.MethodGet, api, "/v1/gateways"+query, nil, &got)
		if r.code != http.StatusBadRequest || got.Status != "error" || got.Reason == "" {
			s.saw("API", "/v1/gateways%s: want 400 with a reason, got %d, %+v, %v", query, r.code, got, err)
		}
	}
}
