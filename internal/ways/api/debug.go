package api

import (
	"net/http"
	"net/netip"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/transport"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

// maxBodyBytes holds a pointer to each gateway of a fleet of 60,000.
const maxBodyBytes = 8 << 20

// hook serves a fault hook that takes a JSON body.
func hook[Body any](apply func(Body) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var body Body
		if decode(w, r, maxBodyBytes, &body) {
			done(w, apply(body))
		}
	}
}

func done(w http.ResponseWriter, err error) { conclude(w, err, answer.OutcomeOf(err, "ok")) }

type pointersBody struct {
	Mode     string        `json:"mode"`
	Pointers []pointerBody `json:"pointers"`
}

type pointerBody struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Bits    string `json:"bits"`
}

func (p pointerBody) parse() (contact.Planted, error) {
	id, err := fernmoor.ParseID(p.ID)
	if err != nil {
		return contact.Planted{}, err
	}
	if p.Bits != "" && p.Bits != "true" && p.Bits != "random" {
		return contact.Planted{}, invalid.Errorf(`bits %.40q must be "true" or "random"`, p.Bits)
	}
	address, err := parseAddress(p.Address)
	return contact.Planted{Pointer: wire.Pointer{ID: id, Address: address}, WrongBits: p.Bits == "random"}, err
}

func parseAddress(text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil {
		return address, invalid.Errorf("address %.80q is not IP:PORT", text)
	}
	return transport.Canonical(address), nil
}

func (h *handler) plant(body pointersBody) (err error) {
	planted := make([]contact.Planted, len(body.Pointers))
	pointers := make([]wire.Pointer, len(body.Pointers))
	for i, pointer := range body.Pointers {
		if planted[i], err = pointer.parse(); err != nil {
			return invalid.Errorf("pointers[%d]: %w", i, err)
		}
		pointers[i] = planted[i].Pointer
	}
	switch body.Mode {
	case "add", "replace":
		h.Node.Plant(planted, body.Mode == "replace")
	case "introduce":
		h.Node.Introduce(pointers)
	default:
		return invalid.Errorf(`mode %.40q must be "add", "replace" or "introduce"`, body.Mode)
	}
	return nil
}

func (h *handler) setFaults(spec node.FaultSpec) error {
	faults, err := spec.Faults()
	if err == nil {
		h.Node.SetFaults(faults)
	}
	return err
}

type addressBody struct {
	Address string `json:"address"`
}

func (h *handler) readdress(body addressBody) error {
	address, err := parseAddress(body.Address)
	if err != nil {
		return err
	}
	return h.Node.Readdress(address)
}

func (h *handler) save(w http.ResponseWriter, _ *http.Request) { done(w, h.Node.Save()) }
