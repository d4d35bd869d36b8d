//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// web outwaits the longest pause, so that what an agent answers on waking is judged too.
var web = &http.Client{
	Timeout:   45 * time.Second,
	Transport: &http.Transport{MaxIdleConnsPerHost: 4, IdleConnTimeout: time.Minute},
}

type reply struct {
	code       int
	retryAfter string
	waited     time.Duration
}

// call sends an optional JSON body to an agent's API, and decodes the answer if into is not nil. A function there reads it instead.
func call(method, api, path string, body, into any) (reply, error) {
	var r reply
	var text bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&text).Encode(body); err != nil {
			return r, err
		}
	}
	var conn atomic.Pointer[net.TCPConn]
	var waited atomic.Int64
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		GotConn:              func(info httptrace.GotConnInfo) { conn.Store(info.Conn.(*net.TCPConn)) },
		GotFirstResponseByte: func() { waited.Store(int64(kernelWait(conn.Load()))) },
	})
	req, err := http.NewRequestWithContext(ctx, method, "http://"+api+path, &text)
	if err != nil {
		return r, err
	}
	response, err := web.Do(req)
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	r = reply{response.StatusCode, response.Header.Get("Retry-After"), time.Duration(waited.Load())}
	if read, streams := into.(func(io.Reader) error); streams {
		r.waited = 0 // That was only the wait for the first line.
		return r, read(response.Body)
	}
	got, err := io.ReadAll(response.Body)
	if err == nil && into != nil {
		err = json.Unmarshal(got, into)
	}
	return r, err
}

// kernelWait is the time from the last data sent to the last data received, or 0 if the kernel will not say.
// Unlike a stopwatch in this process, it leaves out waits behind the router's work.
func kernelWait(conn *net.TCPConn) (waited time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // A closed connection leaves 0.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			waited = (time.Duration(info.Last_data_sent) - time.Duration(info.Last_data_recv)) * time.Millisecond
		}
	})
	return waited
}

// ask sends one lookup or range, and records it.
func (f *fleet) ask(origin *agent, r request, path string) request {
	if r.Timeout > 0 {
		path += "&timeout=" + r.Timeout.String()
	}
	var into any = &r.Answer
	if r.Streamed {
		into = func(body io.Reader) error { return f.readStream(&r, body) }
	}
	r.Origin, r.During.From = origin.index, f.now()
	got, err := call(http.MethodGet, origin.api, path, nil, into)
	r.During.To, r.Code, r.RetryAfter, r.Waited = f.now(), got.code, got.retryAfter, got.waited
	if err != nil {
		r.Failure = err.Error()
	}
	f.locked(func() { origin.asked = append(origin.asked, r) })
	return r
}

// question makes a request about an id, and its path.
type question func(origin *agent, about id) (request, string)

func lookup(origin *agent, target id) (request, string) {
	return request{From: target, To: target}, fmt.Sprintf("/v1/gateways/%v?trace=%t", target, origin.index%4 == 0)
}

func listFeeder(_ *agent, member id) (request, string) {
	const defaultLimit = 256
	feeder := feederOf(member)
	return request{From: feeder.From, To: feeder.To, Limit: defaultLimit}, fmt.Sprintf("/v1/gateways?prefix=%v/%d", feeder.From, feederBits)
}

func listAround(_ *agent, member id) (request, string) {
	const reach, limit = 256, 256
	return request{From: member - reach, To: member + reach, Limit: limit}, fmt.Sprintf("/v1/gateways?from=%v&to=%v", member-reach, member+reach)
}

// insist repeats a request for as long as the promises let it be refused.
func (f *fleet) insist(origin *agent, r request, path string) {
	const patience, pause = 10 * time.Second, 200 * time.Millisecond
	var v vigil
	began := f.now()
	for ; ; time.Sleep(pause) {
		f.locked(func() {
			sofar := span{began, f.now()}
			r.Timeout, v.Patience = f.rec.stretch(requestTimeout, origin.ID, r.asked(), sofar), f.rec.stretch(patience, origin.ID, r.asked(), sofar)
		})
		if v.request = f.ask(origin, r, path); v.Answer.Status != retry || v.During.To-began > v.Patience {
			break
		}
	}
	v.During.From = began
	f.locked(func() { f.rec.Vigils = append(f.rec.Vigils, v) })
}

// follow records a watch until its stream ends.
func (f *fleet) follow(a *agent, ranges []idRange) {
	w := &watch{Ranges: ranges, Open: span{From: f.now()}}
	query := url.Values{}
	for _, r := range ranges {
		if r == feederOf(r.From) {
			query.Add("prefix", fmt.Sprintf("%v/%d", r.From, feederBits))
		} else {
			query.Add("from", r.From.String())
			query.Add("to", r.To.String())
		}
	}
	err := f.readEvents(w, "http://"+a.api+"/v1/watch?"+query.Encode())
	w.Open.To, w.Failure = f.now(), err.Error()
	f.locked(func() { a.Watch = w })
}

// openStream sets no time limit of its own.
func openStream(ctx context.Context, address string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	return (&http.Client{Transport: web.Transport}).Do(req)
}

func (f *fleet) readEvents(w *watch, address string) error {
	response, err := openStream(context.Background(), address)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); response.StatusCode == http.StatusOK; {
		var e event
		if err := lines.Decode(&e); err != nil {
			return err
		}
		e.At = f.now()
		w.Events = append(w.Events, e)
	}
	return errors.New(response.Status)
}

// listPages follows a wide range until it ends or a page is refused.
func (f *fleet) listPages(origin *agent, from, to id, limit int) {
	for {
		r := f.ask(origin, request{Tag: "page", From: from, To: to, Limit: limit}, fmt.Sprintf("/v1/gateways?from=%v&to=%v&limit=%d", from, to, limit))
		if r.Answer.Status != complete || r.Answer.Next == nil || *r.Answer.Next <= from {
			return
		}
		from = *r.Answer.Next
	}
}
