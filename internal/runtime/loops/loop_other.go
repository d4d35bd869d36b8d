//go:build !linux

package loops

import "fernmoor.example/fernmoor/internal/runtime/node"

// TakeSeat gives a node its own goroutine, since loops need epoll.
func TakeSeat(o node.Occupant) (node.Seat, error) { return node.SitAlone(o) }
