package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// A gateway may be denied for so long after its own start, and any for so long after a heal that changes the key.
const startExcuses, healExcuses = 30 * time.Second, 42 * time.Second

// host is an agent of one gateway or several, with an address of its own.
type host struct {
	ip, program string
	ids         []fernmoor.ID
	// credentials is the folder that has one for each id.
	credentials  string
	keyFile, cut bool
	running      *exec.Cmd
	startedAt    time.Time
}

func (h *host) listen(id fernmoor.ID) string { return fmt.Sprintf("%s:%d", h.ip, 7000+id) }
func (h *host) api(id fernmoor.ID) string    { return fmt.Sprintf("%s:%d", h.ip, 8000+id) }

// premises is an office's fleet of real agents on imitated field links, with clients that ask all the time.
type premises struct {
	*office
	// mu guards what the clients read.
	mu             sync.Mutex
	honest, stolen []*host
	healedAt       time.Time
}

func (p *premises) change(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *premises) write(name, text string) {
	path := filepath.Join(p.dir, name)
	must(p.t, os.WriteFile(path+".new", []byte(text), 0o600))
	must(p.t, os.Rename(path+".new", path))
}

func (p *premises) stop(h *host, signal syscall.Signal) {
	if p.change(func() { h.startedAt = time.Now() }); h.running != nil {
		must(p.t, h.running.Process.Signal(signal))
		_, h.running = h.running.Wait(), nil
	}
}

func (p *premises) boot(h *host) {
	p.stop(h, syscall.SIGTERM)
	args := []string{"agent", "--data", h.ip + ".data", "--allow-faults", "--faults", h.ip + ".faults"}
	for _, seed := range p.honest[:2] {
		args = append(args, "--seed", seed.listen(seed.ids[0]))
	}
	id, credentials := h.ids[0], h.credentials
	if len(h.ids) > 1 {
		rows := []string{"id,listen,api"}
		for _, id := range h.ids {
			rows = append(rows, fmt.Sprintf("0x%v,%s,%s", id, h.listen(id), h.api(id)))
		}
		p.write(h.ip+".csv", strings.Join(rows, "\n"))
		args = append(args, "--gateways", h.ip+".csv")
	} else {
		args, credentials = append(args, "--id", id.String(), "--listen", h.listen(id), "--api", h.api(id)), filepath.Join(credentials, id.String())
	}
	if h.credentials != "" {
		args = append(args, "--credentials", credentials)
	}
	if h.keyFile {
		args = append(args, "--key-file", h.ip+".key")
	}
	log, err := os.OpenFile(filepath.Join(p.dir, h.ip+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(p.t, err)
	defer log.Close()
	h.running = program(p.t, nil, args...)
	h.running.Path, h.running.Dir, h.running.Stderr = h.program, p.dir, log
	must(p.t, h.running.Start())
}

// ask fills in what it can of an agent's answer.
func (p *premises) ask(api, request, body string, answer any) {
	_, text := send(plainClient, (&process{API: api}).request(p.t, request, body))
	_ = json.Unmarshal([]byte(text), answer)
}

// cutOff parts some hosts from the rest, and heals any earlier cut.
func (p *premises) cutOff(side ...*host) {
	all := slices.Concat(p.honest, p.stolen)
	for _, h := range all {
		p.change(func() {
			if h.cut {
				p.healedAt = time.Now()
			}
			h.cut = slices.Contains(side, h)
		})
	}
	for _, h := range all {
		faults := node.FaultSpec{Link: scenario.FieldLink().Profile()}
		for _, other := range all {
			if other.cut != h.cut {
				faults.BlockTo = append(faults.BlockTo, other.ip)
			}
		}
		text, err := json.Marshal(faults)
		must(p.t, err)
		p.write(h.ip+".faults", string(text))
		for _, id := range h.ids {
			if h.running != nil {
				p.within(time.Minute, "the faults are set", func() (bool, any) {
					code, said := send(plainClient, (&process{API: h.api(id)}).request(p.t, "PUT /v1/debug/faults", string(text)))
					return code >= http.StatusOK && code <= http.StatusNoContent, said
				})
			}
		}
	}
}

func (p *premises) within(limit time.Duration, what string, holds func() (ok bool, seen any)) {
	p.t.Helper()
	for began := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		if ok, seen := holds(); ok {
			return
		} else if time.Since(began) > limit {
			p.t.Fatalf("not within %v: %s: %v", limit, what, seen)
		}
	}
}

type lookedUp struct {
	Status      string
	Partitioned bool
}

// keepAsking fails the test if a gateway is denied on its own side of any cut, with no excuse.
func (p *premises) keepAsking(ctx context.Context, random *rand.Rand) (asked int) {
	for ; ctx.Err() == nil; asked++ {
		var origin, target *host
		p.change(func() { origin, target = p.honest[random.IntN(len(p.honest))], p.honest[random.IntN(len(p.honest))] })
		from, id, began := origin.ids[random.IntN(len(origin.ids))], target.ids[random.IntN(len(target.ids))], time.Now()
		var answer lookedUp
		p.ask(origin.api(from), "GET /v1/gateways/"+id.String(), "", &answer)
		p.change(func() {
			excused := origin.cut != target.cut || began.Sub(p.healedAt) < healExcuses || began.Sub(target.startedAt) < startExcuses || answer.Partitioned
			if answer.Status == "not_found" && !excused && slices.Contains(p.honest, origin) && slices.Contains(p.honest, target) {
				p.t.Errorf("%s: %v denies %v", began.Format(time.TimeOnly), from, id)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	return asked
}

// isOneFleet reports whether each honest gateway lists just the honest, and all have the same keys, and so many.
func (p *premises) isOneFleet(keys int) (bool, any) {
	var want []fernmoor.ID
	var first []string
	for _, h := range p.honest {
		want = append(want, h.ids...)
	}
	for _, h := range p.honest {
		for _, id := range h.ids {
			var list struct {
				lookedUp
				Gateways []struct{ ID fernmoor.ID }
			}
			held := p.keysAt(h.api(id))
			if first == nil {
				first = held
			}
			if len(held) != keys || !slices.Equal(held, first) {
				return false, fmt.Sprint(id, " has the keys ", held, ", and the first ", first)
			}
			p.ask(h.api(id), "GET /v1/gateways?prefix=0/0", "", &list)
			same := slices.EqualFunc(list.Gateways, want, func(g struct{ ID fernmoor.ID }, id fernmoor.ID) bool { return g.ID == id })
			if list.Status != "complete" || !same {
				return false, fmt.Sprint(id, " lists ", list)
			}
		}
	}
	return true, nil
}

func (p *premises) keysAt(api string) []string {
	var status struct{ Keys []string }
	p.ask(api, "GET /v1/status", "", &status)
	return status.Keys
}
