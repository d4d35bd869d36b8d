package door

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// servedBy makes the test binary a server, so that its cost shows apart from its clients'.
const servedBy = "DOOR_SERVED_BY"

func TestMain(m *testing.M) {
	if way := os.Getenv(servedBy); way != "" {
		serveUntilInputEnds(way)
		return
	}
	os.Exit(m.Run())
}

// answerAfterWait does no work, so all that is measured is HTTP.
func answerAfterWait(w http.ResponseWriter, r *http.Request) {
	wait, _ := time.ParseDuration(r.URL.RawQuery)
	time.Sleep(wait)
	w.Header().Set("Content-Type", "application/json")
	_, _ = io.WriteString(w, `{"status":"found","gateway":{"id":"0101000000000002","address":"10.0.0.2:7470"},"hops":1}`)
}

func serveUntilInputEnds(way string) {
	runtime.GOMAXPROCS(1)
	listener, err := Listen(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, quiet)
	if err != nil {
		panic(err)
	}
	if way == "no-door" {
		server := http.Server{Handler: http.HandlerFunc(answerAfterWait), ReadTimeout: readTimeout}
		go func() { _ = server.Serve(listener) }()
	} else {
		class := map[string]Class{"clerk": Question, "lent": Local}[way]
		server := Serve(listener, Config{
			Handler: http.HandlerFunc(answerAfterWait), Gateway: Unattended{}, Log: quiet, Scale: 8,
			Classify: func([]byte) Class { return class }, Explain: func(int, string) []byte { return nil },
		})
		server.accounts[class].free.Store(1 << 30)
	}
	fmt.Println(listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// BenchmarkCostOfARequest compares a clerk, net/http's server behind the door, and that server with no door.
func BenchmarkCostOfARequest(b *testing.B) {
	for _, load := range []struct {
		connections int
		wait        time.Duration
	}{{1, 0}, {100, 0}, {2000, 0}, {100, 100 * time.Millisecond}, {2000, 100 * time.Millisecond}} {
		for _, way := range []string{"clerk", "lent", "no-door"} {
			b.Run(fmt.Sprintf("%d-connections/wait-%v/%s", load.connections, load.wait, way), func(b *testing.B) {
				measureCost(b, way, load.connections, get("/?"+load.wait.String()))
			})
		}
	}
}

func measureCost(b *testing.B, way string, connections int, request string) {
	server := exec.CommandContext(b.Context(), os.Args[0])
	server.Env = []string{servedBy + "=" + way}
	input, err := server.StdinPipe()
	must(b, err)
	output, err := server.StdoutPipe()
	must(b, err)
	must(b, server.Start())
	var address string
	_, err = fmt.Fscanln(output, &address)
	must(b, err)

	const length = 3 * time.Second
	var answered atomic.Int64
	var clients sync.WaitGroup
	end := time.Now().Add(length)
	for range connections {
		conn, err := net.Dial("tcp", address)
		must(b, err)
		defer conn.Close()
		clients.Go(func() {
			for v := (visitor{conn, b, bufio.NewReader(conn)}); time.Now().Before(end); answered.Add(1) {
				v.say(request)
				v.expect("200 {")
			}
		})
	}
	clients.Wait()

	process, err := procfs.NewProc(server.Process.Pid)
	must(b, err)
	status, err := process.NewStatus()
	must(b, err)
	must(b, input.Close())
	must(b, server.Wait())
	usage := server.ProcessState.SysUsage().(*syscall.Rusage)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano())/1000/float64(answered.Load()), "CPU-µs/request")
	b.ReportMetric(float64(answered.Load())/length.Seconds(), "requests/s")
	b.ReportMetric(float64(status.VmHWM)/(1<<20), "peak-MiB")
}
