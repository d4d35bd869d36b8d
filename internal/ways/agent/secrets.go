package agent

import (
	"crypto/tls"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/config"
)

func validToken(token string) bool {
	return len(token) >= 16 && len(token) <= 512 && !strings.ContainsFunc(token, func(r rune) bool { return r < '!' || r > '~' })
}

// secrets are the keys, token and certificate, which follow their files while the agent runs.
type secrets struct {
	// These return the current value. Each is nil if it is not configured.
	token       func() string
	callers     func() access.List
	certificate func() *tls.Certificate
	// chain is nil without TLS.
	chain atomic.Pointer[chain]

	files []*secretFile
	// troubled has those that are exposed or bad, as of the last look.
	troubled atomic.Pointer[[]base.WarningCode]
}

func loadSecrets(settings *config.Settings, log *slog.Logger) (*secrets, error) {
	s := &secrets{}
	if settings.TokenFile != "" {
		s.followToken(settings.TokenFile)
	}
	if settings.CallersFile != "" {
		s.followCallers(settings.CallersFile)
	}
	if settings.TLSCert != "" {
		s.followCertificate(settings.TLSCert, settings.TLSKey)
	}
	for _, file := range s.files {
		if file.withdraw != nil {
			file.reload(log, false)
		} else if _, err := file.load(); err != nil {
			return nil, err
		}
	}
	s.noteTroubles()
	return s, nil
}

func (s *secrets) follow(what string, apply func([]string) error, paths ...string) *secretFile {
	file := &secretFile{what: what, paths: paths, apply: apply}
	s.files = append(s.files, file)
	return file
}

func (s *secrets) followToken(path string) {
	var current atomic.Pointer[string]
	s.token = func() string { return *current.Load() }
	s.follow("token file", func(texts []string) error {
		token := strings.TrimSpace(texts[0])
		if !validToken(token) {
			return invalid.Errorf("want one line of 16 to 512 ASCII characters without spaces, such as 'openssl rand -hex 32' prints")
		}
		current.Store(&token)
		return nil
	}, path)
}

func (s *secrets) followCallers(path string) {
	var current atomic.Pointer[access.List]
	s.callers = func() access.List { return *current.Load() }
	file := s.follow("list of callers", func(texts []string) error {
		list, err := access.Parse(texts[0])
		current.Store(&list)
		return err
	}, path)
	file.withdraw = func() { current.Store(new(access.List)) }
}

func (s *secrets) followCertificate(certPath, keyPath string) {
	s.certificate = func() *tls.Certificate { return &s.chain.Load().served }
	s.follow("TLS certificate", func(texts []string) error {
		next, err := parseChain(texts[0], texts[1])
		inUse := s.chain.Load()
		if err == nil && inUse != nil {
			err = next.replace(inUse, time.Now())
		}
		if err == nil {
			s.chain.Store(next)
		}
		return err
	}, certPath, keyPath)
}

// certificateExpires returns the zero time without TLS.
func (s *secrets) certificateExpires() time.Time {
	inUse := s.chain.Load()
	if inUse == nil {
		return time.Time{}
	}
	return inUse.expires()
}

func (s *secrets) followKeys(path string, setKeys func([]fernmoor.Key) error) {
	if path == "" || textfile.IsPipe(path) {
		return
	}
	file := s.follow("key file", func(texts []string) error {
		keys, err := fernmoor.ParseKeys(texts[0])
		if err != nil {
			return err
		}
		return setKeys(keys)
	}, path)
	// The node has just read this file. If it has gone bad since, the next reload says so.
	_, _ = file.load()
}

// reload applies the files that have changed. Trouble may end without a file being touched.
func (s *secrets) reload(log *slog.Logger, asked bool) {
	for _, file := range s.files {
		due := !file.stamps.untouched(file.paths) || file.complaint != "" || asked
		if due || file.loose {
			file.checkMode(log)
		}
		if due && !slices.ContainsFunc(file.paths, textfile.IsPipe) {
			file.reload(log, asked)
		}
	}
	s.noteTroubles()
}

// checkModes is the first look at who can read the files.
func (s *secrets) checkModes(log *slog.Logger) {
	for _, file := range s.files {
		file.checkMode(log)
	}
	s.noteTroubles()
}
