package rawio

import "golang.org/x/sys/unix"

// longestStreak is how many calls in a row may go through without waiting before the monitor thread is woken.
const longestStreak = 8

// Streak counts the calls of one loop since it last had to wait.
type Streak struct{ calls uint }

// Note takes in whether a call went through.
func (s *Streak) Note(wentThrough bool) {
	if s.calls++; !wentThrough {
		s.calls = 0
	} else if s.calls%longestStreak == 0 {
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) // Any ordinary call will do.
	}
}
