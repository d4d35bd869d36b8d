package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/audit"
)

// Gateway is one that an agent is to run.
type Gateway struct {
	Node      node.Config
	Listeners []Listener
	// CredentialsDir is empty if it has none.
	CredentialsDir string
	// Row is its place in the file of gateways, or zero if there is none.
	Row int
}

// KeepsRecord reports whether it has a standing picture.
func (g Gateway) KeepsRecord() bool { return len(g.Node.Picture)+len(g.Node.Inventory) > 0 }

// Gateways returns the one of the flags, or those of the file.
func (s *Settings) Gateways() ([]Gateway, error) {
	gateways, err := s.gateways()
	s.noteAddresses(gateways)
	return gateways, err
}

func (s *Settings) gateways() ([]Gateway, error) {
	if s.GatewaysFile == "" {
		config, nodeErr := s.Node()
		listeners, apiErr := s.Listeners()
		return []Gateway{{Node: config, Listeners: listeners, CredentialsDir: s.Credentials}}, cmp.Or(nodeErr, apiErr)
	}
	for _, name := range []string{"id", "listen", "advertise"} {
		if s.flags.Changed(name) {
			return nil, invalid.Errorf("--%s is for a single gateway: with --gateways, leave it out of the flags, the environment and the config file", name)
		}
	}
	rows, err := readUnlessPiped(s, s.GatewaysFile, &s.first.rows, readGateways)
	if err != nil {
		return nil, invalid.Errorf("gateways file %s: %w", s.GatewaysFile, err)
	}
	s.ID = rows[0].id.String()
	common, err := s.of(rows[0]).Node()
	if err != nil {
		return nil, err
	}
	gateways := make([]Gateway, len(rows))
	for i, row := range rows {
		// The flag's addresses can serve only one gateway. Its default is for a file that names none.
		takesFlag := i == 0 && (s.flags.Changed("api") || !slices.ContainsFunc(rows, func(r gatewayRow) bool { return r.api != "" }))
		if gateways[i], err = s.gatewayOf(row, common, takesFlag); err != nil {
			return nil, s.Blame(gateways[i], err)
		}
	}
	return gateways, s.protect(gateways)
}

// of returns the settings with a row's id. Its credentials are in a folder of that name, as 'fernmoor enroll --inventory' writes them.
func (s *Settings) of(row gatewayRow) *Settings {
	own := *s
	if own.ID = row.id.String(); s.Credentials != "" {
		own.Credentials = filepath.Join(s.Credentials, own.ID)
	}
	return &own
}

func (s *Settings) gatewayOf(row gatewayRow, common node.Config, takesFlag bool) (g Gateway, err error) {
	g = Gateway{Node: common, Row: row.number}
	g.Node.ID, g.Node.Listen, g.Node.DataDir = row.id, row.listen, filepath.Join(s.DataDir, row.id.String())
	g.Node.Profile.Name = cmp.Or(row.name, s.Name)
	own := s.of(row)
	g.CredentialsDir = own.Credentials
	if err = own.identify(&g.Node); err != nil {
		return g, err
	}
	if own.API = nil; takesFlag {
		own.API = slices.Clone(s.API)
	}
	if row.api != "" && !slices.Contains(own.API, row.api) {
		own.API = append(own.API, row.api)
	}
	if len(own.API) > 0 {
		g.Listeners, err = own.parseListeners()
	} else {
		g.Node.Picture, g.Node.Inventory = nil, nil // Nobody could read its record.
	}
	return g, cmp.Or(err, s.Check(g.Node))
}

// Blame adds to an error the row of the gateway that it is about.
func (s *Settings) Blame(g Gateway, err error) error {
	if err == nil || g.Row == 0 {
		return err
	}
	return fmt.Errorf("gateways file %s: row %d: %w", s.GatewaysFile, g.Row, err)
}

type gatewayRow struct {
	number            int
	id                fernmoor.ID
	listen, api, name string
}

const gatewaysHeader = "want CSV with the header id,listen, and optionally api,name"

// readGateways takes a file however an inventory may be saved, but none with a row in doubt.
func readGateways(path string) ([]gatewayRow, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	table, err := audit.Read(file, audit.ReadOptions{IDColumn: "id", FeederBits: audit.DefaultFeederBits})
	if err != nil {
		return nil, fmt.Errorf("%s (%s)", withoutAuditFlags(err.Error()), gatewaysHeader)
	}
	if bad := table.BadRows; len(bad) > 0 {
		return nil, fmt.Errorf("row %d: %s", bad[0].Row, withoutAuditFlags(bad[0].Problem))
	}
	listen, listenErr := table.Column("listen")
	api, apiErr := table.Column("api")
	name, nameErr := table.Column("name")
	if err := cmp.Or(listenErr, apiErr, nameErr); err != nil || listen == nil {
		return nil, cmp.Or(err, fmt.Errorf(`no column is named "listen" (%s)`, gatewaysHeader))
	}
	rows, taken := make([]gatewayRow, len(table.Entries)), map[string]int{}
	for i, entry := range table.Entries {
		rows[i] = gatewayRow{entry.Row, entry.ID, listen[entry.Row], api[entry.Row], name[entry.Row]}
		if err := rows[i].check(taken); err != nil {
			return nil, fmt.Errorf("row %d: %w", entry.Row, err)
		}
		delete(listen, entry.Row)
	}
	return rows, checkNoneLeftOut(listen)
}

func withoutAuditFlags(problem string) string {
	return strings.ReplaceAll(problem, audit.TrustAdvice, "")
}

// check notes in taken what no later row may have too.
func (r gatewayRow) check(taken map[string]int) error {
	switch {
	case r.listen == "":
		return errors.New("listen is empty: want HOST:PORT, such as 10.1.0.7:7470")
	case strings.Contains(r.name, "\ufffd"):
		return errors.New(`the name has letters that are not UTF-8: save the file as "CSV UTF-8"`)
	}
	for _, own := range [][2]string{{"id", r.id.String()}, {"listen", r.listen}, {"api", r.api}} {
		if own[1] == "" || strings.HasSuffix(own[1], ":0") {
			continue
		}
		key := own[0] + " " + own[1]
		if earlier := taken[key]; earlier != 0 {
			return fmt.Errorf("%s is also in row %d: each gateway needs its own", key, earlier)
		}
		taken[key] = r.number
	}
	return nil
}

// checkNoneLeftOut refuses an address in a row that has passed for a title or a total.
func checkNoneLeftOut(listen map[int]string) error {
	first := 0
	for number, cell := range listen {
		_, port, err := net.SplitHostPort(cell)
		if err == nil && port != "" && !strings.Contains(cell, " ") && (first == 0 || number < first) {
			first = number
		}
	}
	if first != 0 {
		return fmt.Errorf("row %d has an address, but no id below the header", first)
	}
	return nil
}
