package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"fernmoor.example/fernmoor"
)

func TestAnAgentThatCouldNotBeTriedIsNotGone(t *testing.T) {
	for cause, gone := range map[error]bool{
		syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: true, &net.DNSError{IsNotFound: true}: true,
		syscall.EMFILE: false, syscall.EADDRNOTAVAIL: false, &net.DNSError{IsTemporary: true}: false,
	} {
		for _, kind := range []string{"lookup", "batch"} {
			synctest.Test(t, func(t *testing.T) {
				client := clientOf(t, newSite(t, 1), newSite(t, 2))
				transport := client.http.Transport.(*http.Transport)
				dial := transport.DialContext
				transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					if address == "localhost:2" {
						return nil, &net.OpError{Op: "dial", Err: cause}
					}
					return dial(ctx, network, address)
				}
				_, err := endings[kind](t.Context(), client)
				if errors.Is(err, fernmoor.ErrNotFound) != gone || !gone && (!isRetry(err) || !strings.Contains(err.Error(), "localhost:2")) {
					t.Errorf("%s after %#v: got %v", kind, cause, err)
				}
			})
		}
	}
}
