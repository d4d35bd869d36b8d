package agent

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// reading is what the files hold, and how that differs from what is in use.
type reading struct {
	fernmoor.Reload
	// wanted has each gateway as a reload would leave it.
	wanted map[*member]config.Gateway
}

// readSettled fails if a file changes meanwhile, or just before.
func (r *reloader) readSettled() (reading, error) {
	paths := r.paths
	before := versionsOf(paths)
	time.Sleep(settlePause)
	found, err := r.read()
	if !slices.Equal(versionsOf(paths), before) || !slices.Equal(r.paths, paths) {
		return reading{}, errBeingWritten
	}
	return found, err
}

// read checks the files as a start would.
func (r *reloader) read() (reading, error) {
	settings, err := r.started.Reread()
	if err != nil {
		return reading{}, err
	}
	gateways, err := settings.Gateways()
	if err != nil {
		return reading{}, err
	}
	r.paths = pathsOf(settings, gateways)
	_, logErr := settings.Logger(io.Discard)
	if err := errors.Join(checkDNS(settings), logErr, r.checkNewSecrets(settings), settings.Check(gateways[0].Node)); err != nil {
		return reading{}, err
	}
	return r.compare(settings, gateways), nil
}

// checkDNS passes a name that does not resolve, since a start waits for that.
func checkDNS(settings *config.Settings) error {
	server, err := settings.DNSServer()
	if err == nil && server.Address != "" {
		err = server.Check()
	}
	if errors.As(err, new(*net.DNSError)) {
		return nil
	}
	return err
}

// checkNewSecrets reads the files that only a restart would take. Those in use are followed in any case, and a pipe can be read only once.
func (r *reloader) checkNewSecrets(settings *config.Settings) error {
	var fresh config.Settings
	if settings.TokenFile != r.started.TokenFile && !textfile.IsPipe(settings.TokenFile) {
		fresh.TokenFile = settings.TokenFile
	}
	pair := []string{settings.TLSCert, settings.TLSKey}
	if !slices.Equal(pair, []string{r.started.TLSCert, r.started.TLSKey}) && !slices.ContainsFunc(pair, textfile.IsPipe) {
		fresh.TLSCert, fresh.TLSKey = settings.TLSCert, settings.TLSKey
	}
	_, err := loadSecrets(&fresh, slog.New(slog.DiscardHandler))
	return err
}

func (r *reloader) compare(settings *config.Settings, gateways []config.Gateway) reading {
	found := reading{wanted: map[*member]config.Gateway{}}
	found.NeedsRestart, found.Overridden = r.started.NeedRestart(settings), r.started.Overridden(settings)
	members, digest := r.agent.members, r.started.Digest(settings)
	byID := map[fernmoor.ID]config.Gateway{}
	for _, g := range gateways {
		byID[g.Node.ID] = g
	}
	otherRows := len(gateways) != len(members)
	for _, m := range members {
		inUse := r.inUse[m].Gateway
		next, listed := byID[m.Node.ID]
		if m.Row == 0 {
			next, listed = gateways[0], true
		}
		if found.wanted[m] = inUse; listed {
			next.Node.Seeds, next.Node.Settings = r.agent.seedsOf(m, next.Node.Seeds), digest
			found.wanted[m] = reloaded(inUse, next)
		}
		found.Waiting = append(found.Waiting, differences(inUse.Node, found.wanted[m].Node)...)
		otherRows = otherRows || m.Row != 0 && (!listed || next.Node.Listen != m.Node.Listen || !slices.EqualFunc(next.Listeners, m.Listeners, config.Listener.SpelledAs))
	}
	if otherRows && !slices.Contains(found.NeedsRestart, "gateways") {
		found.NeedsRestart = append(found.NeedsRestart, "gateways")
	}
	found.Waiting = slices.Compact(slices.Sorted(slices.Values(found.Waiting)))
	return found
}

// reloaded returns a gateway with those of some settings that it can take while it runs.
func reloaded(g, next config.Gateway) config.Gateway {
	g.Node.Profile, g.Node.Seeds, g.Node.Settings = next.Node.Profile, next.Node.Seeds, next.Node.Settings
	if g.CredentialsDir != "" && next.CredentialsDir != "" {
		g.Node.Credentials, g.CredentialsDir = next.Node.Credentials, next.CredentialsDir
	}
	return g
}

// differences names them as the config file does.
func differences(a, b node.Config) (keys []string) {
	for key, same := range map[string]bool{
		"name":        a.Profile.Name == b.Profile.Name,
		"port":        maps.Equal(a.Profile.Ports, b.Profile.Ports),
		"tag":         slices.Equal(a.Profile.Tags, b.Profile.Tags),
		"seed":        slices.Equal(a.Seeds, b.Seeds),
		"credentials": a.Credentials == nil || a.Credentials.Equal(b.Credentials),
	} {
		if !same {
			keys = append(keys, key)
		}
	}
	return keys
}
