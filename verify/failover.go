//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"time"
)

const (
	commandTimeout = 10 * time.Second
	// startAllowance is for starting and ending a command's process.
	startAllowance = 500 * time.Millisecond
	// silentAgentDelay is the most that a silent agent may add to a negative answer.
	silentAgentDelay = time.Second
)

// askBoth runs a command with two agents, and records it.
func (f *fleet) askBoth(first, second *agent, q question, about id) {
	c := command{Second: second.index}
	c.request, _ = q(first, about)
	args := []string{"lookup", c.From.String()}
	if !c.isLookup() {
		args = []string{"range", c.From.String(), c.To.String()}
	}
	cmd := exec.Command(f.program, append(args, "--json", "--api", first.api, "--api", second.api)...)
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	c.Origin, c.During.From = first.index, f.now()
	output, _ := cmd.Output() // The exit code is judged.
	c.During.To, c.Code = f.now(), cmd.ProcessState.ExitCode()
	if err := json.Unmarshal(output, &c.Answer); err != nil || c.Answer.Status == "error" {
		c.Failure = fmt.Sprintf("%v: %.200s", err, &complaint)
	}
	f.locked(func() { f.rec.Commands = append(f.rec.Commands, c) })
}

// judgeCommand holds a client of two agents to the better of them.
func (c *court) judgeCommand(cmd *command) {
	r, agents := &cmd.request, []int{cmd.Origin, cmd.Second}
	blame := func(promise, format string, args ...any) {
		c.blame(promise, r, "with %v as second agent, %s", c.Lives[cmd.Second].ID, fmt.Sprintf(format, args...))
	}
	took := r.During.To - r.During.From
	if took > commandTimeout+startAllowance {
		blame("P1 late", "ended after %v", took)
	}
	if r.Failure != "" || r.Answer.Status == retry {
		if slices.ContainsFunc(agents, func(origin int) bool { return c.mustAnswer(*r, origin) }) {
			blame("two agents", "got no definite answer: %s%s", r.Failure, r.Answer.Reason)
		}
		return
	}
	if want := exitCode(&r.Answer); r.Code != want {
		blame("API", "gave exit code %d, not %d, for %+v", r.Code, want, r.Answer)
	}
	for _, got := range append(slices.Clone(r.Answer.Gateways), r.Answer.Gateway) {
		if got != (pointer{}) && (!r.asked().holds(got.ID) || c.ran(got, r.During) == nil) {
			blame("P1", "returned %v, which was not asked for or did not run there then", got)
		}
	}
	c.judgeOmissions(r, r.To, func(target *life) bool { return c.owedByClient(cmd, target) })
}

// owedByClient tells whether a command had no right to deny a reachable target.
func (c *court) owedByClient(cmd *command, target *life) bool {
	agents := []*life{c.Lives[cmd.Origin], c.Lives[cmd.Second]}
	var bound, boundAndAtWork, owingMark int
	for _, origin := range agents {
		if c.owesMark(origin, target, cmd.During) {
			owingMark++
		}
		if c.undeniable(origin, target, cmd.During, cmd.Answer.Partitioned) {
			bound++
			if cmd.During.within(origin.Serves) && !origin.touched(span{cmd.During.From - quietTime, cmd.During.To}) {
				boundAndAtWork++
			}
		}
	}
	// Its answer is marked only if both agents' were. At its timeout it may give what it has.
	lostMark := owingMark == len(agents) && !cmd.Answer.Partitioned
	return lostMark || bound == len(agents) || boundAndAtWork > 0 && cmd.During.To-cmd.During.From < commandTimeout-startAllowance
}

// mustAnswer tells whether P4 or P9 promised a command an answer from one of its agents.
func (c *court) mustAnswer(r request, origin int) bool {
	r.Origin = origin
	inTime := c.stretch(commandTimeout, c.Lives[origin].ID, r.asked(), r.During) == commandTimeout
	return inTime && c.answerable(&r) && (c.quiet(r.During) || c.shielded(&vigil{r, commandTimeout}))
}

func exitCode(a *answer) int {
	switch {
	case a.Status == found:
		return 0
	case a.Partitioned:
		return 3
	case a.Status == notFound:
		return 1
	}
	return 0
}

// watchThroughBoth watches the feeders of two agents through both, while a partition comes between them. Nobody in
// either's part may be reported down. It returns once the list is synced, and end stops it.
func (s *schedule) watchThroughBoth(first, second *agent, parts map[id]int) (end func()) {
	cmd := exec.Command(s.program, "watch", "--json", "--api", first.api, "--api", second.api)
	for _, a := range []*agent{first, second} {
		cmd.Args = append(cmd.Args, fmt.Sprintf("%v/%d", feederOf(a.ID).From, feederBits))
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		s.fail(err)
		return func() {}
	}
	filled, ended := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(ended)
		for lines := json.NewDecoder(output); ; {
			var e event
			if lines.Decode(&e) != nil {
				return
			}
			if part := parts[e.Gateway.ID]; e.Kind == down && (part == parts[first.ID] || part == parts[second.ID]) {
				s.saw("two agents", "a watch through %v and %v says that %v is down, though one of them reaches it", first.ID, second.ID, e.Gateway)
			}
			if e.Kind == synced && len(filled) == 0 {
				filled <- struct{}{}
			}
		}
	}()
	select {
	case <-filled:
	case <-time.After(commandTimeout):
		s.saw("two agents", "a watch through %v and %v was not synced in %v", first.ID, second.ID, commandTimeout)
	}
	return func() {
		select {
		case <-ended:
			s.saw("two agents", "a watch through %v and %v ended by itself", first.ID, second.ID)
		default:
		}
		_ = cmd.Process.Kill() // It may have ended.
		<-ended
		_ = cmd.Wait() // It was killed.
	}
}

// probeFrozenAgent lists first an agent that takes connections and never reads them, which is how a frozen one looks.
// The best of three tries leaves out a lost datagram.
func (s *schedule) probeFrozenAgent() {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		s.fail(err)
		return
	}
	defer frozen.Close()
	healthy := s.live()[0].api
	quickest := func(agents string, about id, code int) time.Duration {
		best := never
		for range 3 {
			began := s.now()
			s.expectExit(healthy, fmt.Sprintf("lookup %v %s", about, agents), code, "")
			best = min(best, s.now()-began)
		}
		return best
	}
	both := fmt.Sprintf("--api %v --api %s", frozen.Addr(), healthy)
	if delay := quickest(both, s.hot, 0) - quickest("", s.hot, 0); delay > httpAllowance {
		s.saw("two agents", "a frozen agent held up a gateway that was found by %v", delay)
	}
	if delay := quickest(both, s.founders[0], 1) - quickest("", s.founders[0], 1); delay > silentAgentDelay+httpAllowance {
		s.saw("two agents", "a frozen agent held up not-found by %v", delay)
	}
}
