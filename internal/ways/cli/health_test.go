package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/api"
)

func TestStatusOfAPrefixSucceedsOnlyIfItSawEveryone(t *testing.T) {
	island := stormyFleet()
	island.Members, island.Partitioned = island.Members[:2], true
	whole, cutOff := httptest.NewServer(api.Handler(api.Config{Directory: stormyFleet()})), httptest.NewServer(api.Handler(api.Config{Directory: island}))
	defer whole.Close()
	defer cutOff.Close()
	for _, c := range []struct {
		address, command string
		code             int
		want             string
	}{
		{whole.URL, "status 0101000000000000/16", exitOK, "300 warning wrong_key With warning wrong_key: 0101000000000001"},
		{whole.URL, "status 0101000000000000/16", exitOK, "and 200 more, which --json lists"},
		{whole.URL, "status 0/0", exitRetry, "Not complete: 0103000000000000 to 0103ffffffffffff"},
		{whole.URL, "status 0/0 --json", exitRetry, `{"status":"retry","reason":"a part of the range could not be listed","answered":600,`},
		{whole.URL, "status 0101/16", exitUsage, "0101000000000000/16"},
		{cutOff.URL, "status 0101000000000000/16", exitRetry, "cut off"},
		{cutOff.URL + "," + whole.URL, "status 0101000000000000/16", exitOK, "300 answered"},
	} {
		if code, output := askAgent(t, c.address, c.command); code != c.code || !strings.Contains(output, c.want) {
			t.Errorf("%s: got %d, %.300s", c.command, code, output)
		}
	}
}

func TestCountingByATagCallsNoLeafUnlessItIsToldTo(t *testing.T) {
	ages, handler := make(chan string, 100), api.Handler(api.Config{Directory: stormyFleet()})
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/gateways" {
			ages <- r.URL.Query().Get("max_age")
		}
		handler.ServeHTTP(w, r)
	}))
	defer agent.Close()
	for flag, want := range map[string]time.Duration{"": directory.LongestMaxAge, "--max-age=30s": 30 * time.Second} {
		if code, output := askAgent(t, agent.URL, "status 0101000000000000/60 --by firmware "+flag); code != exitOK {
			t.Fatalf("got %d, %s", code, output)
		}
		for len(ages) > 0 {
			if age, _ := time.ParseDuration(<-ages); age != want {
				t.Errorf("with %q, it allows %s", flag, age)
			}
		}
	}
}
