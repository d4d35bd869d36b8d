package door

import (
	"io"
	"net"
	"testing"
)

// tunnel passes each half of a connection on by itself, and ends it once a write fails, as ssh does.
func tunnel(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	far, err := net.Dial("tcp", address)
	must(t, err)
	go func() {
		defer far.Close()
		if near, err := listener.Accept(); err == nil {
			defer near.Close()
			go func() {
				_, _ = io.Copy(far, near)
				_ = far.(*net.TCPConn).CloseWrite()
			}()
			_, _ = io.Copy(near, far)
		}
	}()
	return listener.Addr().String()
}

func TestAClientThatHasShutOnlyItsSendingSideHasNotHungUp(t *testing.T) {
	for name, c := range map[string]struct {
		version        string
		tunneled, gone bool
	}{"half": {"1.1", false, false}, "old half": {"1.0", false, false}, "tunneled half": {"1.1", true, false}, "whole": {"1.1", false, true}, "tunneled whole": {"1.1", true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := openHouse(t)
			if c.tunneled {
				h.address = tunnel(t, h.address)
			}
			v := h.visit(t, "POST /hold HTTP/"+c.version+"\r\nHost: a\r\n\r\n")
			ctx := <-h.waiting
			if must(t, v.Conn.(*net.TCPConn).CloseWrite()); c.gone {
				must(t, v.Close())
			}
			<-ctx.Done()
			if HungUp(ctx) != c.gone {
				t.Errorf("it counts as gone: %t", !c.gone)
			}
			if close(h.release); !c.gone {
				v.expect("200 /hold")
			}
		})
	}
}
