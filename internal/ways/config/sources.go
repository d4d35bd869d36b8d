package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"
	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
)

const envPrefix = "FERNMOOR_"

// clientVariables belong to the commands that call an agent, which may share its environment.
var clientVariables = []string{"FERNMOOR_AGENT", "FERNMOOR_TOKEN", "FERNMOOR_CA_FILE"}

// Resolve fills in what the flags left unset from the environment, and what is
// still unset from the file. A list comes whole from one of the three.
func (s *Settings) Resolve(environ []string) error {
	if !s.again {
		s.first.noteSources(s.flags, environ)
	}
	for _, entry := range environ {
		name, value, _ := strings.Cut(entry, "=")
		if !strings.HasPrefix(name, envPrefix) || value == "" || slices.Contains(clientVariables, name) {
			continue
		}
		if err := s.setFromEnv(name, value); err != nil {
			return invalid.Errorf("environment variable %s: %w", name, err)
		}
	}
	if s.File != "" {
		if err := s.readFile(); err != nil {
			return invalid.Errorf("config file %s: %w", s.File, err)
		}
	}
	if err := s.applyRole(); err != nil {
		return err
	}
	return s.checkGuards(environ)
}

// checkGuards keeps an unset variable in a script or a template from opening the API.
func (s *Settings) checkGuards(environ []string) error {
	for _, name := range []string{"token-file", "callers"} {
		flag := s.flags.Lookup(name)
		if s.TokenFile+s.CallersFile == "" && (flag.Changed || slices.Contains(environ, envPrefix+strings.ToUpper(keyOf(flag))+"=")) {
			return invalid.Errorf("--%s is empty, so the API would need no token: name a file, or leave it out of the flags, the environment and the config file", name)
		}
	}
	return nil
}

func (s *Settings) setFromEnv(name, value string) error {
	key := strings.ToLower(strings.TrimPrefix(name, envPrefix))
	flag, exact := s.nearest(key)
	switch {
	case flag == nil:
		// Unlike the file, the environment is shared with other programs.
		s.Ignored = append(s.Ignored, name)
		return nil
	case !exact:
		return fmt.Errorf("there is no such setting: did you mean %s%s?", envPrefix, strings.ToUpper(keyOf(flag)))
	case isList(flag):
		return set(flag, strings.Split(value, ","))
	}
	return set(flag, []string{value})
}

func (s *Settings) readFile() error {
	text, err := readUnlessPiped(s, s.File, &s.first.text, textfile.Read)
	if err != nil {
		return err
	}
	var values map[string]any
	if err := toml.Unmarshal([]byte(text), &values); err != nil {
		if syntax := new(toml.DecodeError); errors.As(err, &syntax) {
			return explainSyntax(text, syntax)
		}
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := s.setFromFile(key, values[key]); err != nil {
			return fmt.Errorf("%.40s: %w", key, err)
		}
	}
	return nil
}

// explainSyntax names a character that came with text pasted from a mail or a
// manual. It looks like a space or a quote, and the parser reports only its first byte.
func explainSyntax(text string, syntax *toml.DecodeError) error {
	number, column := syntax.Position()
	if lines := strings.Split(text, "\n"); number <= len(lines) {
		line := lines[number-1]
		for offset, r := range line {
			if name := lookalike(r); name != "" && offset+utf8.RuneLen(r) >= column-1 {
				return fmt.Errorf("line %d, column %d: %s (%U) is not allowed here: type that part of the line again",
					number, utf8.RuneCountInString(line[:offset])+1, name, r)
			}
			if offset >= column {
				break
			}
		}
	}
	return fmt.Errorf(`line %d, column %d: %w (want lines such as id = "01ab", with text in quotes)`, number, column, syntax)
}

func lookalike(r rune) string {
	switch {
	case r < utf8.RuneSelf:
		return ""
	case r == utf8.RuneError:
		return "a byte that is not UTF-8 text"
	case unicode.IsSpace(r):
		return "a non-breaking or other special space"
	case unicode.Is(unicode.Quotation_Mark, r):
		return "a typographic quote"
	case !unicode.IsGraphic(r):
		return "an invisible character"
	}
	return fmt.Sprintf("the character %q", r)
}

func (s *Settings) setFromFile(key string, value any) error {
	flag, exact := s.nearest(key)
	switch {
	case flag == nil:
		return errors.New("there is no such setting: 'fernmoor agent --help' lists them")
	case !exact:
		return fmt.Errorf("there is no such setting: did you mean %s?", keyOf(flag))
	case flag.Name == "config":
		return errors.New("one config file cannot name another")
	}
	texts, err := textsOf(flag, value)
	if err != nil {
		return err
	}
	if _, isPath := flag.Annotations[pathAnnotation]; isPath && texts[0] != "" && !filepath.IsAbs(texts[0]) {
		texts[0] = pathFrom(filepath.Dir(s.File), texts[0])
	}
	if flag.Changed {
		s.inFile[flag.Name] = strings.Join(texts, "\n")
	}
	return set(flag, texts)
}

// textsOf turns a TOML value into flag values. It is strict about types,
// because TOML reads id = 10 in decimal and this program reads ids in hex.
func textsOf(flag *pflag.Flag, value any) ([]string, error) {
	items, isArray := value.([]any)
	if !isArray || !isList(flag) {
		items = []any{value}
	}
	texts := make([]string, len(items))
	for i, item := range items {
		want := "text in quotes"
		_, ok := item.(string)
		switch flag.Value.Type() {
		case "int":
			want = "a whole number without quotes"
			_, ok = item.(int64)
		case "float64":
			want = "a number without quotes"
			_, whole := item.(int64)
			_, ok = item.(float64)
			ok = ok || whole
		case "bool":
			want = "true or false, without quotes"
			_, ok = item.(bool)
		}
		if !ok {
			return nil, fmt.Errorf("the value must be %s", want)
		}
		texts[i] = fmt.Sprint(item)
	}
	return texts, nil
}

// set gives a flag its value, unless a source that outranks this one has.
func set(flag *pflag.Flag, texts []string) error {
	if flag.Changed {
		return nil
	}
	flag.Changed = true
	for i := range texts {
		texts[i] = strings.TrimSpace(texts[i])
	}
	return assign(flag, texts)
}

func assign(flag *pflag.Flag, texts []string) error {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return list.Replace(texts)
	}
	if err := flag.Value.Set(texts[0]); err != nil {
		return fmt.Errorf("%.40q is not a valid %s, such as %s", texts[0], flag.Value.Type(), flag.DefValue)
	}
	return nil
}

func isList(flag *pflag.Flag) bool {
	_, ok := flag.Value.(pflag.SliceValue)
	return ok
}

func keyOf(flag *pflag.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

// nearest returns the setting with this key or, failing that, one that the key looks like a slip for.
func (s *Settings) nearest(key string) (nearest *pflag.Flag, exact bool) {
	least := max(1, len(key)/4) + 1
	s.flags.VisitAll(func(flag *pflag.Flag) {
		if distance := levenshtein.ComputeDistance(strings.ToLower(key), keyOf(flag)); distance < least && flag.Name != "help" {
			nearest, least = flag, distance
		}
	})
	return nearest, nearest != nil && keyOf(nearest) == key
}

// pathFrom reads ".." by the folder's name. If nothing is there and the folder is a link, it goes up from where that leads, as a shell's commands do.
func pathFrom(dir, relative string) string {
	byName := filepath.Join(dir, relative)
	target, err := filepath.EvalSymlinks(dir)
	if err != nil || filepath.IsLocal(relative) {
		return byName
	}
	for _, path := range [...]string{byName, filepath.Join(target, relative)} {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
			return path
		}
	}
	return byName
}
