//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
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

// call sends an optional JSON body to an agent's API, and decodes the answer if into is not nil.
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

// ask sends one lookup or range with the default timeout, and records it.
func (f *fleet) ask(origin *agent, r request, path string) request {
	r.Origin, r.During.From = origin.index, f.now()
	got, err := call(http.MethodGet, origin.api, path, nil, &r.Answer)
	r.During.To, r.Code, r.RetryAfter, r.Waited = f.now(), got.code, got.retryAfter, got.waited
	if err != nil {
		r.Failure = err.Error()
	}
	f.locked(func() { origin.asked = append(origin.asked, r) })
	return r
}

func (f *fleet) lookup(origin *agent, tag string, target id) {
	f.ask(origin, request{Tag: tag, From: target, To: target}, fmt.Sprintf("/v1/gateways/%v?trace=%t", target, origin.index%4 == 0))
}

func (f *fleet) listFeeder(origin *agent, tag string, member id) {
	const defaultLimit = 256
	from := member &^ feederMask
	f.ask(origin, request{Tag: tag, From: from, To: from | feederMask, Limit: defaultLimit}, fmt.Sprintf("/v1/gateways?prefix=%v/%d", from, feederBits))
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
