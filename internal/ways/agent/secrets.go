package agent

import (
	"crypto/tls"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// settlePause is how long a changed file must stay the same. Half of a key file may be a valid one.
const settlePause = 100 * time.Millisecond

func validToken(token string) bool {
	return len(token) >= 16 && len(token) <= 512 && !strings.ContainsFunc(token, func(r rune) bool { return r < '!' || r > '~' })
}

// secrets are the keys, token and certificate, which follow their files while the agent runs.
type secrets struct {
	// These return the current value. Each is nil if it is not configured.
	token       func() string
	callers     func() access.List
	certificate func() *tls.Certificate

	files []*secretFile
	// exposed says that any user can get at one of them.
	exposed atomic.Bool
}

// secretFile is the file, or pair of files, that holds one secret.
type secretFile struct {
	what string
	// paths ends with the one that must be kept from others, and loose says that its mode does not.
	paths []string
	loose bool
	// apply puts the files' texts into use, or changes nothing.
	apply func(texts []string) error
	// applied is the texts in use, and complaint the last failure that was logged.
	applied   []string
	complaint string
	stamps    stamps
}

func loadSecrets(settings *config.Settings) (*secrets, error) {
	s := &secrets{}
	if settings.TokenFile != "" {
		s.followToken(settings.TokenFile)
	}
	if settings.CallersFile != "" {
		s.followCallers(settings.CallersFile)
	}
	if settings.Credentials != "" && settings.GatewaysFile == "" {
		s.followCredentials(settings.Credentials)
	}
	if settings.TLSCert != "" {
		s.followCertificate(settings.TLSCert, settings.TLSKey)
	}
	for _, file := range s.files {
		if _, err := file.load(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *secrets) follow(what string, apply func([]string) error, paths ...string) {
	s.files = append(s.files, &secretFile{what: what, paths: paths, apply: apply})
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
	s.follow("list of callers", func(texts []string) error {
		list, err := access.Parse(texts[0])
		if err == nil {
			current.Store(&list)
		}
		return err
	}, path)
}

// followCredentials only tells of a change, and of a key that others can read.
func (s *secrets) followCredentials(dir string) {
	loaded := false
	s.follow("gateway's identity", func([]string) error {
		if loaded {
			return invalid.Errorf("they have changed, which takes a restart")
		}
		loaded = true
		return nil
	}, filepath.Join(dir, authority.TrustFile), filepath.Join(dir, authority.CertificateFile), filepath.Join(dir, authority.KeyFile))
}

func (s *secrets) followCertificate(certPath, keyPath string) {
	var current atomic.Pointer[tls.Certificate]
	s.certificate = current.Load
	s.follow("TLS certificate", func(texts []string) error {
		certificate, err := tls.X509KeyPair([]byte(texts[0]), []byte(texts[1]))
		if err == nil {
			current.Store(&certificate)
		}
		return err
	}, certPath, keyPath)
}

func (s *secrets) followKeys(path string, setKeys func([]fernmoor.Key) error) {
	if path == "" || isPipe(path) {
		return
	}
	s.follow("key file", func(texts []string) error {
		keys, err := fernmoor.ParseKeys(texts[0])
		if err != nil {
			return err
		}
		return setKeys(keys)
	}, path)
	// The node has just read this file. If it has gone bad since, the next reload says so.
	_, _ = s.files[len(s.files)-1].load()
}

// untouched reports whether a reload would find nothing new. Trouble may end without a file being touched.
func (s *secrets) untouched() bool {
	untouched := true
	for _, file := range s.files {
		if !file.stamps.untouched(file.paths) || file.loose || file.complaint != "" {
			untouched = false
		}
	}
	return untouched
}

// reload applies the files that have changed. Unless it was asked for, it logs a failure only once.
func (s *secrets) reload(log *slog.Logger, asked bool) {
	s.checkModes(log)
	for _, file := range s.files {
		if slices.ContainsFunc(file.paths, isPipe) {
			continue
		}
		changed, err := file.load()
		if err != nil {
			if asked || err.Error() != file.complaint {
				log.Error("cannot reload, so the old "+file.what+" stays in use", "error", err)
			}
			file.complaint = err.Error()
			continue
		}
		if changed || asked || file.complaint != "" {
			log.Info("reloaded the "+file.what, "changed", changed)
		}
		file.complaint = ""
	}
}

// isPipe reports whether a file can be read only once, as with --key-file <(command).
func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

func (f *secretFile) load() (changed bool, err error) {
	texts, err := f.read()
	if err != nil || slices.Equal(texts, f.applied) {
		return false, err
	}
	if f.applied != nil {
		time.Sleep(settlePause)
		if again, err := f.read(); err != nil || !slices.Equal(texts, again) {
			return false, err
		}
	}
	if err := f.apply(texts); err != nil {
		return false, invalid.Errorf("%s %s: %w", f.what, strings.Join(f.paths, " and "), err)
	}
	f.applied = texts
	return true, nil
}

func (f *secretFile) read() (texts []string, err error) {
	texts = make([]string, len(f.paths))
	for i, path := range f.paths {
		if texts[i], err = textfile.ReadSecret(path); err != nil {
			return nil, invalid.Errorf("%s: %w", f.what, err)
		}
	}
	return texts, nil
}
