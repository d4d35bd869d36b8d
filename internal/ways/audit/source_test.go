package audit

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
)

// weighed notes the most that the heap holds whenever a reading reaches the file's end.
type weighed struct {
	io.ReaderAt
	most uint64
}

func liveBytes() uint64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return memory.HeapAlloc
}

func (w *weighed) ReadAt(into []byte, at int64) (int, error) {
	count, err := w.ReaderAt.ReadAt(into, at)
	if err != nil {
		w.most = max(w.most, liveBytes())
	}
	return count, err
}

func TestTheMemoryForAnInventorysIDsDoesNotGrowWithItsWidth(t *testing.T) {
	const rows = 2000
	var text strings.Builder
	text.WriteString("id,feeder,place\r\n")
	for i := range rows {
		fmt.Fprintf(&text, "0x%x,Feeder %[1]d,%s\r\n", i+1, strings.Repeat("z", 8<<10))
	}
	file, before := &weighed{ReaderAt: strings.NewReader(text.String())}, liveBytes()
	if ids, err := ReadIDs(file, ReadOptions{}, rows); err != nil || len(ids) != rows || file.most > before+uint64(text.Len())/4 {
		t.Errorf("%d ids of a file of %d bytes took %d (%v)", len(ids), text.Len(), file.most-before, err)
	}
	if ids, err := ReadIDs(strings.NewReader(strings.Repeat("a1\na2\n", 5)), ReadOptions{}, 2); err != nil || len(ids) != 2 {
		t.Errorf("repeated ids give %v, %v", ids, err)
	}
	for want, text := range map[string]string{
		"more than 2 gateways": "a1\na2\na3\n",
		"line 3 on":            "id,note\na1,\na2" + strings.Repeat(",", maxSeparators+1),
		"line 2 on":            "id,note\na1,\"open\n" + strings.Repeat(strings.Repeat("z", 1023)+"\n", 1025),
	} {
		if _, err := ReadIDs(strings.NewReader(text), ReadOptions{}, 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnAgentReadsADatabasesExportAsTheAuditDoes(t *testing.T) {
	ids, err := ReadIDs(strings.NewReader("id\n----\n0101000000000001\n0101000000000002\n(2 rows)\n"), ReadOptions{}, 2)
	if err != nil || len(ids) != 2 {
		t.Errorf("got %v, %v", ids, err)
	}
}

func TestAnAgentTakesNoRowNumbersForIDs(t *testing.T) {
	ids, err := ReadIDs(strings.NewReader("id,gateway_id,listen\n1,0101000000000007,10.0.0.7:7470\n"), ReadOptions{}, 1)
	if err != nil || len(ids) != 1 || ids[0] != 0x0101000000000007 {
		t.Errorf("got %v, %v", ids, err)
	}
}
