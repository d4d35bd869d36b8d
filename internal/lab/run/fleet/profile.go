package fleet

import (
	"bytes"
	"errors"
	"os"
	"runtime/pprof"
)

// profile runs work, and writes where its time went and what memory was in use at its end.
func profile(pathPrefix string, work func() error) error {
	var cpu, heap bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	err := work()
	pprof.StopCPUProfile()
	return errors.Join(err, pprof.WriteHeapProfile(&heap),
		os.WriteFile(pathPrefix+".cpu.prof", cpu.Bytes(), 0o644), os.WriteFile(pathPrefix+".heap.prof", heap.Bytes(), 0o644))
}
