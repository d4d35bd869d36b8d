package main

import (
	"errors"
	"flag"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

var freeze = flag.Bool("freeze", false, "mount and freeze a small file system, which stays so if the test is killed")

func TestAnAgentExitsThoughItsDiskIsFrozen(t *testing.T) {
	if !*freeze {
		t.Skip("it needs root, a loop device and -freeze")
	}
	o, p := newOffice(t), newProcess(t, nodetest.Key(t))
	data := p.path("data")
	o.sh("truncate -s 16M image; mkfs.ext4 -q image; mkdir " + data + "; mount -o loop image " + data)
	defer o.sh("umount --lazy " + data)
	p.start(t, 1, nil).findCompany(t)
	o.sh("fsfreeze --freeze " + data)
	var shown error
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = errors.Join(p.Process.Signal(syscall.SIGTERM), p.Wait()) // Any end will do.
	}()
	const longestStop = 25 * time.Second
	select {
	case <-exited:
	case <-time.After(longestStop):
		shown = errors.New("it is still there")
	}
	o.sh("fsfreeze --unfreeze " + data)
	<-exited
	knownbug.Always(t, "r046-frozen-disk-holds-the-process", shown)
}
