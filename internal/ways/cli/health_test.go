package cli

import (
	"net/http/httptest"
	"strings"
	"testing"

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
