package clock

import (
	"hash/crc32"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func sinceBoot() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// runTime is the CPU time that the process has had.
func runTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(clock uintptr) time.Duration {
	var now unix.Timespec
	// Every kernel that Go supports has both clocks. An ordinary call would wake Go's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// Boot tells this boot of the machine from others. It is zero if the kernel does not say.
var Boot = sync.OnceValue(func() uint32 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return crc32.ChecksumIEEE(id)
})
