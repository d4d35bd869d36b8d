//go:build !linux

package loops

import "fernmoor.example/fernmoor/internal/runtime/seat"

// TakeSeat gives a node its own goroutine, since loops need epoll.
func TakeSeat(o seat.Occupant) (seat.Seat, error) { return seat.Alone(o) }
