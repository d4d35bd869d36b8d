package instance

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const hookTimeout = 30 * time.Second

// api calls one agent's status and fault hooks.
type api struct {
	base   string
	client *http.Client
}

func newAPI(address netip.AddrPort) *api {
	transport := &http.Transport{DisableCompression: true, ResponseHeaderTimeout: hookTimeout}
	return &api{base: "http://" + address.String(), client: &http.Client{Transport: transport}}
}

func (a *api) Sent(ctx context.Context) (Sent, error) {
	var status struct {
		Sent fernmoor.Traffic    `json:"sent"`
		Leaf fernmoor.LeafStatus `json:"leaf"`
	}
	_, err := a.call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return Sent{status.Sent.Datagrams, status.Sent.Bytes, status.Leaf.UsedBytes}, err
}

func (a *api) Listening(ctx context.Context) (bool, error) {
	var status struct {
		Host fernmoor.HostStatus `json:"host"`
	}
	_, err := a.call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status.Host.Listening, err
}

func (a *api) Save(ctx context.Context) error {
	return a.hook(ctx, http.MethodPost, "save", struct{}{})
}

func (a *api) SetConditions(ctx context.Context, conditions Conditions) error {
	return a.hook(ctx, http.MethodPut, "faults", conditions.spec())
}

func (a *api) Readdress(ctx context.Context, address netip.AddrPort) error {
	return a.hook(ctx, http.MethodPut, "address", map[string]any{"address": address})
}

func (a *api) Plant(ctx context.Context, pointers []contact.Planted, replace bool) error {
	if replace {
		return a.putPointers(ctx, "replace", pointers)
	}
	return a.putPointers(ctx, "add", pointers)
}

func (a *api) Introduce(ctx context.Context, pointers []wire.Pointer) error {
	planted := make([]contact.Planted, len(pointers))
	for i, pointer := range pointers {
		planted[i].Pointer = pointer
	}
	return a.putPointers(ctx, "introduce", planted)
}

func (a *api) putPointers(ctx context.Context, mode string, pointers []contact.Planted) error {
	type entry struct {
		fernmoor.Peer

		Bits string `json:"bits,omitempty"`
	}
	entries := make([]entry, len(pointers))
	for i, pointer := range pointers {
		if entries[i].Peer = fernmoor.Peer(pointer.Pointer); pointer.WrongBits {
			entries[i].Bits = "random"
		}
	}
	return a.hook(ctx, http.MethodPut, "pointers", map[string]any{"mode": mode, "pointers": entries})
}

// hook calls one of the agent's fault hooks.
func (a *api) hook(ctx context.Context, method, name string, body any) error {
	content, err := json.Marshal(body)
	if err != nil {
		return err
	}
	var answer answerBody
	code, err := a.call(ctx, method, "/v1/debug/"+name, content, &answer)
	if err == nil && code != http.StatusOK {
		err = fmt.Errorf("%s /v1/debug/%s: status %d: %s", method, name, code, answer.Reason)
	}
	return err
}

func (a *api) call(ctx context.Context, method, path string, content []byte, answer any) (code int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, a.base+path, bytes.NewReader(content))
	if err != nil {
		return 0, err
	}
	if content != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := a.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	// Reading to the end lets the connection be used again.
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, json.Unmarshal(body, answer)
}

// follow passes the agent's events to observe until the agent is gone, and then closes drained.
func (a *api) follow(observe func(node.Observation), drained chan<- struct{}) error {
	response, err := a.client.Get(a.base + "/v1/debug/events") //nolint:bodyclose // The goroutine that reads it does.
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return fmt.Errorf("GET /v1/debug/events: %s", response.Status)
	}
	go func() {
		defer close(drained)
		defer response.Body.Close()
		for events := json.NewDecoder(response.Body); ; {
			var observation node.Observation
			if events.Decode(&observation) != nil {
				return
			}
			observe(observation)
		}
	}()
	return nil
}
