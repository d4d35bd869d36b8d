package memdisk_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
)

func writing(text string) func(files.File) error {
	return func(f files.File) error {
		_, err := f.Write([]byte(text))
		return err
	}
}

func TestAPowerCutTearsAPlainWriteButNoReplacement(t *testing.T) {
	replaced, plain := map[string]bool{}, map[string]bool{}
	for seed := range uint64(300) {
		d := memdisk.New(rand.New(rand.NewPCG(seed, 0)))
		if err := d.Replace("a", writing("old")); err != nil {
			t.Fatal(err)
		}
		d.FailAfter(int(seed % 10))
		err := d.Replace("a", writing("new"))
		_ = files.Write(d, "b", os.O_CREATE, writing("xyz"))
		d.PowerCut()
		after := d.Backup()
		if err == nil && string(after["a"]) != "new" {
			t.Fatalf("seed %d: a replacement that has returned is lost", seed)
		}
		replaced[string(after["a"])], plain[string(after["b"])] = true, true
	}
	if len(replaced) != 2 || !replaced["old"] || !plain[""] || !plain["x"] || !plain["xyz"] {
		t.Errorf("the one has been %v, and the other %v", replaced, plain)
	}
}

func TestAFullDiskTakesAPartOfAWrite(t *testing.T) {
	d := memdisk.New(rand.New(rand.NewPCG(0, 0)))
	d.Capacity = 4
	err := files.Write(d, "a", os.O_CREATE, writing(strings.Repeat("x", 10)))
	if !errors.Is(err, syscall.ENOSPC) || d.Used() != 4 || d.Synced().Used() != 0 {
		t.Errorf("it has %d bytes, and %d that are synced: %v", d.Used(), d.Synced().Used(), err)
	}
}
