package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
)

func (p *process) awaitWarnings(t *testing.T, want ...string) {
	t.Helper()
	within(t, 20*time.Second, fmt.Sprint("the warnings ", want), func() bool {
		var codes []string
		for _, warning := range p.status(t).Warnings {
			if warning.Code == "bad_file" || warning.Code == "not_reloaded" {
				codes = append(codes, warning.Code)
			}
		}
		return slices.Equal(codes, want)
	})
}

func TestAReloadTakesAProfileAndSeedsAndNamesWhatItCannot(t *testing.T) {
	t.Parallel()
	key := fernmoor.NewKey()
	other := newProcess(t, key).start(t, 1, nil, "--dns", "127.0.0.1:0")
	p := newProcess(t, key)
	p.start(t, 2, []string{"FERNMOOR_LINK_KBIT=5000"}, "--config", p.write(t, "agent.toml", `name = "Mill Lane"`))
	before := p.status(t)

	good := fmt.Sprintf("name = \"Mill Road\"\ntag = [\"new\"]\nport = [\"dnp3=20000\"]\nseed = [%q]\n", other.Listen)
	for text, why := range map[string]string{
		good + `color = "red"`:                                 "no such setting",
		good[:len(good)-4]:                                     "line 4",
		strings.Replace(good, "20000", "70000", 1):             "70000",
		strings.Replace(good, other.Listen, "nowhere:port", 1): "nowhere",
		good + `log_level = "loud"`:                            "loud",
	} {
		p.write(t, "agent.toml", text)
		reload(t, reloadRefused, p)
		p.awaitWarnings(t, "bad_file")
		if now := p.status(t); !strings.Contains(now.Reload.Error, why) || !directory.SameProfile(now.Profile, before.Profile) || now.Settings != before.Settings {
			t.Errorf("after %q the status is %+v, %+v", text, now, now.Reload)
		}
		p.awaitLog(t, why)
	}

	p.write(t, "agent.toml", good+"budget = 64\nlink_kbit = 64")
	p.awaitWarnings(t, "not_reloaded")
	p.says(t, "status", 0, `needs a reload +name, port, seed, tag\nneeds a restart +budget`)
	reload(t, reloadTaken, p)
	p.awaitLog(t, `they need a restart","settings":["budget"]`)
	p.awaitLog(t, `overrides the config file","settings":["link_kbit"]`)
	other.await(t, "GET /v1/gateways/2", "", `"name":"Mill Road","ports":{"dnp3":20000},"tags":["new"]`)
	if text := other.askDNS(t, "0000000000000002.fernmoor.internal.", dns.TypeTXT); !strings.Contains(text, "Mill Road") {
		t.Errorf("DNS says %s", text)
	}

	p.write(t, "agent.toml", good)
	p.awaitWarnings(t)
	twin := newProcess(t, key)
	twin.start(t, 3, nil, "--config", twin.write(t, "agent.toml", good), "--link-kbit", "5000")
	if now := p.status(t); now.Boot != before.Boot || now.Settings == before.Settings || now.Settings != twin.status(t).Settings {
		t.Errorf("it had %+v, and has %+v. One that has started so has %s", before, now, twin.status(t).Settings)
	}
}

func (p *process) askDNS(t *testing.T, name string, kind uint16) string {
	_, rest, _ := strings.Cut(p.awaitLog(t, "DNS"), `"address":"`)
	address, _, _ := strings.Cut(rest, `"`)
	reply, err := dns.Exchange(new(dns.Msg).SetQuestion(name, kind), address)
	must(t, err)
	return reply.String()
}

func TestAReloadChangesEveryRowOrNone(t *testing.T) {
	o := newOffice(t)
	o.sh(`printf 'id,listen,api,name\n1,127.0.0.1:0,127.0.0.1:0,one\n2,127.0.0.1:0,,two\n' > rows.csv`)
	o.expect(0, "", "authority init --dir ca")
	o.expect(0, "", "enroll --authority ca --inventory rows.csv --out use")
	o.expect(0, "", "authority init --dir other")
	o.expect(0, "", "enroll --authority other --id 2 --out foreign")
	p := (&process{dir: o.dir}).run(t, nil, "agent", "--gateways", o.dir+"/rows.csv", "--credentials", o.dir+"/use", "--data", o.dir+"/data", "--log-format", "json")
	p.await(t, "GET /v1/gateways/2", "", `"two"`)

	o.sh("sed -i 's/one/first/; s/two/second/' rows.csv; cp -r use kept; cp foreign/* use/0000000000000002")
	reload(t, reloadRefused, p)
	p.says(t, "status", 0, `(?s)name +one\n.*cannot reload .*row 3: credentials: they have no authority in common`)
	o.sh("cp kept/0000000000000002/* use/0000000000000002; echo 3,127.0.0.1:0,,third >> rows.csv")
	o.expect(0, "", "enroll --authority ca --inventory rows.csv --out use")
	reload(t, reloadTaken, p)
	p.await(t, "GET /v1/gateways/2", "", `"second"`)
	p.says(t, "status", 0, `(?s)name +first\n.*needs a restart +gateways`)
}

func TestAReloadTakesNoCredentialsThatWouldCutTheGatewayOff(t *testing.T) {
	o := enrolled(t, 3)
	p := o.agents[1]
	o.sh("cp -r 1 kept")
	o.expect(0, "", "authority init --dir new --replaces old")
	o.expect(0, "", "enroll --authority new --id 1 --out early")
	o.expect(0, "", "enroll --authority old --id 1 --out revoked")
	serial := strings.Fields(o.sh("grep ' ' old/issued | tail -1"))[1]
	o.expect(4, "still runs", "revoke 1 --serial %s --authority old --api %s", serial, o.agents[0].API)
	o.sh("cp new/ca.crt 1")
	reload(t, reloadTaken, p)
	for script, why := range map[string]string{
		"cp 2/* 1":         "for gateway 0000000000000002",
		"cp early/*.key 1": "not for the private key",
		"cp revoked/* 1":   "has been revoked",
		"cp early/* 1":     "neighbors do not trust",
		"cp early/* 1; sed -i '/END CERTIFICATE/q' 1/ca.crt": "2 of this gateway's 2 neighbors",
	} {
		o.sh("cp kept/* 1; " + script)
		reload(t, reloadRefused, p)
		p.says(t, "status", 0, "cannot reload .*"+why)
	}
	o.awaitFound(o.agents[0], "1", p)
}

func TestACertificateOfTheUtilitysCAIsRevokedOnceItIsReplaced(t *testing.T) {
	o := underOwnCA(t)
	api := o.agents[0].API
	o.expect(2, "one --serial for each id", "revoke 0 1 --serial 7 --authority old --api %s", api)
	o.expect(2, "still runs with the serial number 07", "revoke 0 1 --serial 7 --serial 7 --replaced --authority old --api %s", api)
	for id := range o.agents {
		o.sh(fmt.Sprintf(signAsOwnCA+"-set_serial 8 -in %d/gateway.csr -out %[1]d/gateway.crt", id))
	}
	reload(t, reloadTaken, o.agents...)
	o.expect(0, "revoked: 2", "revoke 0 1 --serial 7 --serial 7 --replaced --authority old --api %s", api)
	o.awaitFound(o.agents[0], "1", o.agents[1])

	o.beginNewRevoker()
	api = o.agents[0].API
	o.expect(2, "newer than this one", "authority status --dir old --api %s", api)
	o.expect(0, "Next is step 3", "authority status --dir new --api %s", api)
	o.expect(0, "", "revoke --renew --authority new --api %s", api)
	o.expect(0, "Next is step 5", "authority status --dir new --api %s", api)
	o.sh("cat new.crt root.crt | tee 0/ca.crt new/ca.crt")
	reload(t, reloadTaken, o.agents[0])
	o.expect(3, "Still trust the old", "authority status --dir new --api %s", api)
	o.sh("cp new/ca.crt 1")
	reload(t, reloadTaken, o.agents[1])
	o.expect(0, "No step is left", "authority status --dir new --api %s", api)
}
