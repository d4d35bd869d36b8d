package upgrade

import (
	"cmp"
	"math"
	"net"
	"slices"
	"strconv"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// PortShift is how far the new fleet's UDP ports lie above the old one's, and the standby's API above the clients'.
const PortShift = 10

// Adapt turns the settings that both agents share into those of the one that is starting, and reports whether that is on standby.
func Adapt(s *config.Settings) (standby bool, err error) {
	switch switched := isSwitched(s); {
	case !s.Beside && switched:
		return false, invalid.Errorf("%s says that fernmoor-next serves this gateway: finish the upgrade with 'dpkg --configure fernmoor', or else 'fernmoor upgrade finish'", SwitchedFile(s.File))
	case !s.Beside:
		return false, nil
	case s.File == "":
		return false, invalid.Errorf("--beside needs --config, with the settings of the older agent")
	case isFinished(s):
		return false, invalid.Errorf("%s says that the service fernmoor has this version too: repeat the upgrade's last step", stageFile(s.File, finishedFile))
	case !switched:
		standby = true
		*s, err = onStandby(*s)
	}
	s.DataDir, s.Seeds = nextFolder(s), slices.Clone(s.Seeds)
	err = cmp.Or(err, shift(&s.Listen), shift(&s.Advertise))
	for i := range s.Seeds {
		err = cmp.Or(err, shift(&s.Seeds[i]))
	}
	return standby, err
}

// onStandby takes an agent out of its clients' reach. Its one address is on loopback, and keeps any token and TLS.
func onStandby(s config.Settings) (config.Settings, error) {
	listener, err := nearestListener(&s)
	if err != nil {
		return s, err
	}
	host := "127.0.0.1"
	if listener.Address.IP.IsLoopback() {
		host = listener.Address.IP.String()
	}
	s.API, s.DNS = []string{net.JoinHostPort(host, strconv.Itoa(listener.Address.Port))}, ""
	return s, shift(&s.API[0])
}

// nearestListener returns the first on loopback, or else the first.
func nearestListener(s *config.Settings) (config.Listener, error) {
	listeners, err := s.Listeners()
	if err != nil {
		return config.Listener{}, err
	}
	return listeners[max(0, slices.IndexFunc(listeners, func(l config.Listener) bool { return l.Address.IP.IsLoopback() }))], nil
}

// shift leaves alone what is empty, has port 0 or is no HOST:PORT. The agent says what is wrong with that.
func shift(address *string) error {
	host, portText, _ := net.SplitHostPort(*address)
	switch port, _ := strconv.Atoi(portText); {
	case port > math.MaxUint16-PortShift:
		return invalid.Errorf("address %s leaves no port %d above it for the upgrade: choose a lower one", *address, PortShift)
	case port > 0:
		*address = net.JoinHostPort(host, strconv.Itoa(port+PortShift))
	}
	return nil
}
