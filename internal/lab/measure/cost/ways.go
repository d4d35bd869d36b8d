package cost

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
)

// listing is a definite answer: the gateways that were found, of all that were asked for.
type listing map[fernmoor.ID]netip.Addr

func (l listing) add(peers ...fernmoor.Peer) {
	for _, peer := range peers {
		l[peer.ID] = peer.Address.Addr()
	}
}

type prefix struct {
	id   fernmoor.ID
	bits int
}

func (p prefix) ids() fernmoor.Range { return fernmoor.Prefix(p.id, p.bits) }
func (p prefix) String() string      { return fmt.Sprintf("%s/%d", p.ids().From, p.bits) }

// way is one way of asking the agent of a gateway, on a new connection each time. What it does not offer is nil.
type way struct {
	name   string
	lookup func(ctx context.Context, origin, id fernmoor.ID) (listing, error)
	list   func(ctx context.Context, origin fernmoor.ID, p prefix) (listing, error)
	batch  func(ctx context.Context, origin fernmoor.ID, ids []fernmoor.ID) (listing, error)
	watch  func(ctx context.Context, origin fernmoor.ID, p prefix) iter.Seq2[fernmoor.Event, error]
	// mostListed limits a range, unless it is zero.
	mostListed int
}

func (a *agents) goWay() way {
	with := func(origin fernmoor.ID, use func(*client.Client, listing) error) (listing, error) {
		agent, err := a.client(origin)
		if err != nil {
			return nil, err
		}
		defer agent.Close()
		found := listing{}
		return found, use(agent, found)
	}
	note := func(found listing, peer fernmoor.Peer, err error) error {
		if err == nil {
			found.add(peer)
		}
		if errors.Is(err, fernmoor.ErrNotFound) {
			return nil
		}
		return err
	}
	return way{
		name: "Go",
		lookup: func(ctx context.Context, origin, id fernmoor.ID) (listing, error) {
			return with(origin, func(agent *client.Client, found listing) error {
				answer, err := agent.Lookup(ctx, id)
				return note(found, answer.Gateway.Peer, err)
			})
		},
		list: func(ctx context.Context, origin fernmoor.ID, p prefix) (listing, error) {
			return with(origin, func(agent *client.Client, found listing) (failure error) {
				for peer, err := range agent.All(ctx, p.ids()) {
					failure = cmp.Or(failure, note(found, peer, err))
				}
				return failure
			})
		},
		batch: func(ctx context.Context, origin fernmoor.ID, ids []fernmoor.ID) (listing, error) {
			return with(origin, func(agent *client.Client, found listing) (failure error) {
				answered := 0
				for result, err := range agent.Lookups(ctx, fernmoor.Batch{IDs: ids}) {
					failure = cmp.Or(failure, err, note(found, result.Gateway.Peer, result.Err))
					answered++
				}
				return cmp.Or(failure, checkCount(answered, len(ids)))
			})
		},
		watch: func(ctx context.Context, origin fernmoor.ID, p prefix) iter.Seq2[fernmoor.Event, error] {
			return func(yield func(fernmoor.Event, error) bool) {
				_, err := with(origin, func(agent *client.Client, _ listing) error {
					agent.Watch(ctx, p.ids())(yield)
					return nil
				})
				if err != nil {
					yield(fernmoor.Event{}, err)
				}
			}
		},
	}
}

func checkCount(answers, questions int) error {
	if answers != questions {
		return fmt.Errorf("%d answers came for %d questions", answers, questions)
	}
	return nil
}

// source starts a request whose answer is JSON Lines, which HTTP and the commands write alike.
type source func() (io.ReadCloser, error)

func decode[Line any](open source) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		body, err := open()
		if err != nil {
			yield(*new(Line), err)
			return
		}
		defer body.Close()
		for decoder := json.NewDecoder(body); ; {
			var line Line
			err := decoder.Decode(&line)
			if errors.Is(err, io.EOF) || !yield(line, err) || err != nil {
				return
			}
		}
	}
}

// read adds so many definite answers, and returns where the last says that the next page starts.
func (l listing) read(open source, answers int) (next *fernmoor.ID, err error) {
	type answer struct {
		Status, Reason string
		Gateway        fernmoor.Peer
		Gateways       []fernmoor.Peer
		Next           *fernmoor.ID
	}
	lines := 0
	for line, err := range decode[answer](open) {
		switch {
		case err != nil:
			return nil, err
		case line.Status == "found":
			l.add(line.Gateway)
		case line.Status != "complete" && line.Status != "not_found":
			return nil, fmt.Errorf("%s: %s", line.Status, line.Reason)
		}
		l.add(line.Gateways...)
		lines, next = lines+1, line.Next
	}
	return next, checkCount(lines, answers)
}

func readAll(open source, answers int) (listing, error) {
	found := listing{}
	_, err := found.read(open, answers)
	return found, err
}

func (a *agents) httpWay() way {
	web := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	send := func(ctx context.Context, origin fernmoor.ID, method, path string, body []byte) source {
		return func() (io.ReadCloser, error) {
			request, err := http.NewRequestWithContext(ctx, method, "http://"+a.places.API(origin).String()+path, bytes.NewReader(body))
			if err != nil {
				return nil, err
			}
			response, err := web.Do(request)
			if err != nil {
				return nil, err
			}
			return response.Body, nil
		}
	}
	return way{
		name: "HTTP",
		lookup: func(ctx context.Context, origin, id fernmoor.ID) (listing, error) {
			return readAll(send(ctx, origin, http.MethodGet, "/v1/gateways/"+id.String()+"?timeout=10s", nil), 1)
		},
		list: func(ctx context.Context, origin fernmoor.ID, p prefix) (found listing, err error) {
			found = listing{}
			for from := new(p.ids().From); from != nil && err == nil; {
				path := fmt.Sprintf("/v1/gateways?from=%s&to=%s&limit=%d&timeout=10s", from, p.ids().To, fernmoor.MaxLimit)
				from, err = found.read(send(ctx, origin, http.MethodGet, path, nil), 1)
			}
			return found, err
		},
		batch: func(ctx context.Context, origin fernmoor.ID, ids []fernmoor.ID) (listing, error) {
			body, err := json.Marshal(map[string]any{"ids": ids})
			if err != nil {
				return nil, err
			}
			return readAll(send(ctx, origin, http.MethodPost, "/v1/lookups", body), len(ids))
		},
		watch: func(ctx context.Context, origin fernmoor.ID, p prefix) iter.Seq2[fernmoor.Event, error] {
			return decode[fernmoor.Event](send(ctx, origin, http.MethodGet, "/v1/watch?prefix="+p.String(), nil))
		},
	}
}

// output is a command's standard output. Closing it ends the command.
type output struct {
	io.Reader

	command *exec.Cmd
}

func (o output) Close() error { return errors.Join(o.command.Process.Kill(), o.command.Wait()) }

func (a *agents) commandWay(program string) way {
	run := func(ctx context.Context, origin fernmoor.ID, input string, args ...string) source {
		return func() (io.ReadCloser, error) {
			command := exec.CommandContext(ctx, program, append(args, "--json", "--api", a.places.API(origin).String())...)
			command.Env, command.Stdin = instance.AgentEnvironment(), strings.NewReader(input)
			stdout, err := command.StdoutPipe()
			if err != nil {
				return nil, err
			}
			return output{stdout, command}, command.Start()
		}
	}
	return way{
		name: "command",
		lookup: func(ctx context.Context, origin, id fernmoor.ID) (listing, error) {
			return readAll(run(ctx, origin, "", "lookup", id.String()), 1)
		},
		list: func(ctx context.Context, origin fernmoor.ID, p prefix) (listing, error) {
			return readAll(run(ctx, origin, "", "range", p.String()), 1)
		},
		batch: func(ctx context.Context, origin fernmoor.ID, ids []fernmoor.ID) (listing, error) {
			var input strings.Builder
			for _, id := range ids {
				fmt.Fprintln(&input, id)
			}
			return readAll(run(ctx, origin, input.String(), "lookups"), len(ids))
		},
		watch: func(ctx context.Context, origin fernmoor.ID, p prefix) iter.Seq2[fernmoor.Event, error] {
			return decode[fernmoor.Event](run(ctx, origin, "", "watch", p.String()))
		},
	}
}

func dnsQuery(name string) *dns.Msg {
	return new(dns.Msg).SetQuestion(name+".fernmoor.internal.", dns.TypeA).SetEdns0(1232, false)
}

func definite(reply *dns.Msg) bool {
	return reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError
}

// addressIn returns no valid address unless the answer is an A record.
func addressIn(answer dns.RR) (address netip.Addr) {
	if record, ok := answer.(*dns.A); ok {
		address, _ = netip.AddrFromSlice(record.A.To4())
	}
	return address
}

// dnsWay asks as a stub resolver does: over UDP, and again over TCP if the answer did not fit.
func (a *agents) dnsWay() way {
	idAt := map[netip.Addr]fernmoor.ID{}
	for id, address := range a.addresses {
		idAt[address.Addr()] = id
	}
	resolve := func(ctx context.Context, origin fernmoor.ID, name string) (listing, error) {
		query := dnsQuery(name)
		resolver := dns.Client{Timeout: client.DefaultTimeout}
		reply, _, err := resolver.ExchangeContext(ctx, query, a.dns(origin).String())
		// The usual resolver makes two attempts. Each ends after 4.7 s, so together they have nearly the time that the other ways get.
		if err == nil && reply.Rcode == dns.RcodeServerFailure {
			reply, _, err = resolver.ExchangeContext(ctx, query, a.dns(origin).String())
		}
		if err == nil && reply.Truncated {
			resolver.Net = "tcp"
			reply, _, err = resolver.ExchangeContext(ctx, query, a.dns(origin).String())
		}
		if err != nil {
			return nil, err
		}
		if !definite(reply) {
			return nil, errors.New(dns.RcodeToString[reply.Rcode])
		}
		found := listing{}
		for _, answer := range reply.Answer {
			if address := addressIn(answer); address.IsValid() {
				found[idAt[address]] = address
			}
		}
		return found, nil
	}
	return way{
		name: "DNS", mostListed: wideRange,
		lookup: func(ctx context.Context, origin, id fernmoor.ID) (listing, error) {
			return resolve(ctx, origin, id.String())
		},
		list: func(ctx context.Context, origin fernmoor.ID, p prefix) (listing, error) {
			return resolve(ctx, origin, fmt.Sprintf("%s-%d.feeder", p.ids().From, p.bits))
		},
	}
}
