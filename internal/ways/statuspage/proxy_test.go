package statuspage_test

import (
	"net/http"
	"os"
	"regexp"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/api"
)

func TestTheManualsBrowserOutlivesAProxysErrorAndARestore(t *testing.T) {
	p, a := openPage(t)
	manual, _ := os.ReadFile("../../../docs/history.md")
	serve := func(cursor string) {
		fleet := namedFleet()
		fleet.Stored = []fernmoor.StoredEvent{{Cursor: cursor, Kind: fernmoor.EventDown}}
		a.handler.Store(new(api.Handler(api.Config{Directory: fleet})))
	}
	serve("1-00000001")
	p.await(`window.emptyList = () => { window.list = []; }, window.take = ({cursor}) => cursor && list.push(cursor), (` +
		string(regexp.MustCompile(`(?s)function follow.*?\n    }`).Find(manual)) + `)(), true`)
	p.await(`list[0] === "1-00000001"`)

	var refused atomic.Bool
	a.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refused.CompareAndSwap(false, r.URL.Path == "/v1/events")
		w.WriteHeader(http.StatusBadGateway)
	}))))
	nodetest.Eventually(t, "the proxy has refused it", refused.Load)
	for _, cursor := range []string{"1-00000002", "1-00000003"} {
		serve(cursor)
		p.await(`list[0] === "` + cursor + `"`)
	}
}
