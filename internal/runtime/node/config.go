package node

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"time"
	"unicode"

	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/profile"
	"fernmoor.example/fernmoor/internal/runtime/resolve"
	"fernmoor.example/fernmoor/internal/runtime/seat"
)

// Defaults and limits of the settings.
const (
	DefaultListen = ":7470"
	MinRound      = time.Millisecond
	// MaxRound is where repair, whose time grows with the round, still keeps its promise.
	MaxRound = time.Second

	maxNetworkBytes = 63

	minLinkKbit, maxLinkKbit = 16, 10_000_000
	bytesPerKbit             = 1000 / 8
)

// Config is a node's settings. The public package documents those that it shares.
type Config struct {
	ID      skipplus.ID
	Keys    []wire.Key
	Network string
	// Credentials, if set, must be for ID in Network. Keys may then be empty.
	Credentials *credential.Credentials
	// Listen, Advertise and Seeds are HOST:PORT.
	Listen    string
	Advertise string
	Seeds     []string
	DataDir   string
	Profile   profile.Profile
	Round     time.Duration
	Budget    int
	Logger    *slog.Logger

	// Settings, unless zero, is a digest of the caller's, by which operators compare gateways.
	Settings uint32

	ExpectGateways int
	LinkKbit       int
	Picture        []skipplus.Range
	Inventory      []skipplus.ID
	Leaves         Leaves

	// Troubles, if set, returns the warnings that only the caller can know. It runs under the node's mutex.
	Troubles func() []base.Warning
	// SkipLock saves a file descriptor, for a caller that keeps others out of DataDir itself.
	SkipLock bool
	// Housemates are as in gateway.Config.
	Housemates []skipplus.ID
	// TakeSeat defaults to seat.Alone.
	TakeSeat func(seat.Occupant) (seat.Seat, error)
	// Faults apply from the first datagram.
	Faults Faults
	// Observer, if set, sees the node from its start. See Node.Observe.
	Observer func(Observation)
}

var discardLogger = slog.New(slog.DiscardHandler)

// Check returns the error that Start would for these settings, without opening anything.
func (c Config) Check() error {
	_, _, err := c.parse()
	return err
}

func (c Config) parse() (core gateway.Config, seeds resolve.Seeds, err error) {
	if core, err = c.core(); err == nil {
		seeds, err = resolve.ParseSeeds(c.Seeds, core.Address.Addr())
	}
	return core, seeds, err
}

// core checks the settings, and returns the core's part of them with the defaults filled in.
func (c Config) core() (core gateway.Config, err error) {
	core = gateway.Config{
		ID:      c.ID,
		Version: build.Version(),
		Keys:    slices.Clone(c.Keys),
		Network: cmp.Or(c.Network, skipplus.DefaultNetwork),
		Round:   cmp.Or(c.Round, gateway.DefaultRound),
		Budget:  cmp.Or(c.Budget, c.Leaves.DefaultBudget()),

		Credentials:    c.Credentials,
		Settings:       c.Settings,
		ExpectGateways: c.ExpectGateways,
		Housemates:     c.Housemates,
		StatedRate:     c.LinkKbit * bytesPerKbit,
	}
	if c.LinkKbit != 0 && (c.LinkKbit < minLinkKbit || c.LinkKbit > maxLinkKbit) {
		return core, invalid.Errorf("the link's rate, %d kbit/s, is not from %d to %d: leave it out to have it measured", c.LinkKbit, minLinkKbit, maxLinkKbit)
	}
	if c.ExpectGateways < 0 || c.ExpectGateways > gateway.MaxFleet {
		return core, invalid.Errorf("the expected number of gateways, %d, is not from 1 to %d: leave it out to have them counted", c.ExpectGateways, gateway.MaxFleet)
	}
	if err = cmp.Or(checkIdentity(core), CheckNetwork(core.Network), CheckBudget(core.Round, core.Budget), keeper.CheckStanding(c.Picture)); err != nil {
		return core, err
	}
	if core.Profile, err = c.Profile.Encode(); err != nil {
		return core, err
	}
	if core.Address, err = resolve.ListenAddress(cmp.Or(c.Listen, DefaultListen)); err != nil {
		return core, err
	}
	if c.Advertise != "" {
		core.Advertise, err = resolve.AdvertisedAddress(c.Advertise, core.Address)
	}
	err = cmp.Or(err, c.applyLeaves(&core))
	return core, err
}

// CheckBudget reports whether a node would take this round and budget.
func CheckBudget(round time.Duration, budget int) error {
	if round < MinRound || round > MaxRound {
		return invalid.Errorf("round %s is not from %s to %s", round, MinRound, MaxRound)
	}
	if budget < gateway.MinBudget || budget > gateway.MaxBudget {
		return invalid.Errorf("budget %d is not from %d to %d datagrams a round", budget, gateway.MinBudget, gateway.MaxBudget)
	}
	return nil
}

// CheckNetwork reports whether a node would take this name.
func CheckNetwork(name string) error {
	// An unseen stray space would put the gateway in a fleet of its own.
	unseen := func(r rune) bool { return !unicode.IsPrint(r) }
	if name == "" || len(name) > maxNetworkBytes || strings.ContainsFunc(name, unseen) || name != strings.TrimSpace(name) {
		return invalid.Errorf("network name %.80q must be up to %d bytes of printable text, with no space at either end", name, maxNetworkBytes)
	}
	return nil
}
