package forward

import (
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

func TestABrokerWithoutMQTT5IsNamedAsTheLikelyCause(t *testing.T) {
	for name, answer := range map[string][]byte{"the refusal of 3.1.1": {0x20, 2, 0, 1}, "no answer": nil} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			defer client.Close()
			_, _ = packets.ReadPacket(client)
			_, _ = client.Write(answer)
		}()
		_, err = connect(t.Context(), endpoint{URL: &url.URL{Scheme: "mqtt", Host: listener.Addr().String()}}, time.Second)
		if err == nil || !strings.Contains(err.Error(), "MQTT 5") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
