package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAnAddressThatAnswersIsKeptWhenItsGatewayNamesADeadOne(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 2)
	holder, confused := nodes[0], nodes[1]
	dead := f.Address(99)
	confused.Config.Advertise = dead
	holder.Start()
	confused.Start()
	holder.Plant([]contact.Planted{{Pointer: wire.Pointer{ID: confused.ID(), Address: dead}}, {Pointer: confused.Pointer()}}, true)
	f.RunFor(10 * time.Second)
	if !slices.Contains(holder.Remembered(), confused.Pointer()) {
		t.Errorf("the only address that answers is forgotten: %v", holder.Remembered())
	}
}
