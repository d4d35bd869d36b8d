//go:build linux

package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"
)

const (
	brokerSlot  = hostSlots + 100
	clientSlots = apnSlots - 100
	// mqttClients have each of the two keep-alives.
	mqttClients = 20
)

// mqttClient is Mosquitto's, behind the NAT, with TLS and a last will.
type mqttClient struct {
	slot      int
	keepalive time.Duration
}

func (s *schedule) startMQTT() (clients []mqttClient, end func()) {
	certificate, key, settings := filepath.Join(s.dir, "broker.crt"), filepath.Join(s.dir, "broker.key"), filepath.Join(s.dir, "broker.conf")
	broker := slotIP(brokerSlot)
	_, err := runTool("", "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-subj", "/CN=broker", "-addext", "subjectAltName=IP:"+broker, "-keyout", key, "-out", certificate)
	s.must(err)
	const text = "user root\nallow_anonymous true\nlistener 1883 127.0.0.1\nlistener 8883 %s\ncertfile %s\nkeyfile %s\n"
	s.must(os.WriteFile(settings, fmt.Appendf(nil, text, broker, certificate, key), 0o600))
	processes := []*exec.Cmd{exec.Command("mosquitto", "-c", settings)}
	s.must(s.launch(processes[0], "broker"))
	for n := range 2 * mqttClients {
		time.Sleep(usualKeepalive / mqttClients / 2) // Their keep-alives spread over the period.
		client := mqttClient{clientSlots + n, []time.Duration{usualKeepalive, longKeepalive}[n%2]}
		name := strconv.Itoa(client.slot)
		cmd := exec.Command("mosquitto_sub", "-A", slotIP(client.slot), "-h", broker, "-p", "8883", "--cafile", certificate,
			"-k", fmt.Sprint(client.keepalive.Seconds()), "-t", "orders/"+name, "--will-topic", "wills", "--will-payload", name)
		s.must(s.launch(cmd, "mqtt"))
		clients, processes = append(clients, client), append(processes, cmd)
	}
	return clients, func() {
		for _, cmd := range processes {
			_, _ = cmd.Process.Kill(), cmd.Wait() // It is no part of what is checked.
		}
	}
}

// timeWills silences the clients that have the usual keep-alive, as a power cut would, and times their wills.
func (s *schedule) timeWills(clients []mqttClient) {
	listener := exec.Command("mosquitto_sub", "-h", "127.0.0.1", "-t", "wills", "-C", strconv.Itoa(mqttClients), "-W", "120")
	output, err := listener.StdoutPipe()
	s.must(err)
	s.must(s.launch(listener, "mqtt"))
	time.Sleep(time.Second)
	began := s.now()
	for _, client := range clients {
		s.router.radios[client.slot].mute.Store(client.keepalive == usualKeepalive)
	}
	var wills []time.Duration
	for lines := bufio.NewScanner(output); lines.Scan(); {
		wills = append(wills, s.now()-began)
	}
	if err := listener.Wait(); err != nil || len(wills) < mqttClients {
		s.must(fmt.Errorf("%d of %d MQTT clients had their will: see %s", len(wills), mqttClients, filepath.Join(s.dir, "logs")))
	}
	s.locked(func() { s.rec.Wills = wills })
}
