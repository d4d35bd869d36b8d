package door

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestARequestCountsFromItsArrivalInTheKernel(t *testing.T) {
	const stall = 100 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	v := (&house{address: listener.Addr().String()}).visit(t, get("/"))
	time.Sleep(stall)
	server := Serve(listener, Config{
		Gateway: Unattended{}, Log: quiet, Classify: func([]byte) Class { return Local }, Explain: func(int, string) []byte { return nil },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, Waited(r.Context()) > stall/2)
		}),
	})
	v.expect("200 true")
	must(t, server.Close())
}
