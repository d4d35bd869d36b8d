// Package rawio makes system calls that cannot block without telling Go's scheduler.
//
// In a process that is mostly asleep, each ordinary call wakes the runtime's monitor thread, and
// that costs more than the work. But only that thread preempts a goroutine, or looks at the
// network while one runs. So a loop of raw calls that never has to wait must wake it after all.
package rawio
