package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// ownCA is a script that makes root.crt and, unless that is empty, has it sign issuing.crt.
type ownCA struct {
	root, issuing string
	// signing has OpenSSL's options for the gateway's certificate.
	signing string
	// refusal is a part of the agent's error, or empty if it must start.
	refusal string
	// unsound says that OpenSSL refuses the chain too.
	unsound bool
}

const (
	newRoot    = "openssl req -x509 -nodes -keyout root.key -subj /CN=root -out root.crt "
	newIssuing = "openssl req -nodes -keyout issuing.key -subj /OU=fernmoor/CN=issuing -out issuing.csr "
	plainKey   = "-newkey rsa:2048 "
	pssKey     = "-newkey rsa-pss -pkeyopt rsa_keygen_bits:2048 "
)

// constrained makes a root whose name constraints name a directory with one attribute.
func constrained(constraints, attribute string) string {
	return fmt.Sprintf(`printf '[req]\ndistinguished_name=none\n[none]\n[x]\nbasicConstraints=critical,CA:true\nnameConstraints=critical,%s\n[dir]\n%s\n' > root.cnf
		%s -config root.cnf -extensions x`, constraints, attribute, newRoot+plainKey)
}

var ownCAs = map[string]ownCA{
	"a PSS root":                 {root: newRoot + pssKey},
	"a PSS issuer":               {root: newRoot + plainKey, issuing: newIssuing + pssKey},
	"a PSS signature, long salt": {root: newRoot + plainKey, signing: "-sha384 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max"},
	"a version 1 root": {root: `openssl req -nodes -keyout root.key -subj /CN=root -out root.csr ` + plainKey + `
		openssl x509 -req -in root.csr -signkey root.key -out root.crt`, issuing: newIssuing + plainKey},
	"a permitted directory":   {root: constrained("permitted;dirName:dir", "OU=FernMoor"), issuing: newIssuing + pssKey},
	"another excluded":        {root: constrained("excluded;dirName:dir,permitted;DNS:grid.example", "OU=billing")},
	"an unknown kind of name": {root: constrained("permitted;otherName:1.3.6.1.4.1.311.20.2.3;UTF8:@grid.example", "OU=unused")},

	"another permitted":     {root: constrained("permitted;dirName:dir", "OU=billing"), refusal: "do not allow the subject", unsound: true},
	"an excluded directory": {root: constrained("excluded;dirName:dir", "OU=fernmoor"), refusal: "do not allow the subject", unsound: true},
	"a PSS root's namesake": {
		root: newRoot + pssKey + "; cp root.crt trusted.crt; " + newRoot + pssKey, refusal: "no trusted authority", unsound: true,
	},
	"a PSS issuer that is no CA": {
		root: newRoot + plainKey, issuing: "echo basicConstraints=CA:false > ca.ext; " + newIssuing + pssKey, refusal: "no trusted authority", unsound: true,
	},
	"PSS with SHA-1":  {root: newRoot + pssKey, signing: "-sha1", refusal: "SHA-256, SHA-384 and SHA-512"},
	"RSA with SHA-1":  {root: newRoot + plainKey, signing: "-sha1", refusal: "insecure algorithm"},
	"an Ed448 root":   {root: newRoot + "-newkey ed448", refusal: "is not"},
	"an unknown rule": {root: newRoot + plainKey + "-addext 1.2.3.4=critical,ASN1:NULL", refusal: "critical extension 1.2.3.4", unsound: true},
}

func TestTheSoundChainsThatOpenSSLMakesAreTakenAndTheOthersGetTheirReason(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	for name, ca := range ownCAs {
		t.Run(name, func(t *testing.T) {
			o, issuer := newOffice(t), "root"
			o.sh("echo basicConstraints=CA:true > ca.ext; touch issuing.crt; " + ca.root + "\ncp -n root.crt trusted.crt || true")
			if ca.issuing != "" {
				issuer = "issuing"
				o.sh(ca.issuing + "\nopenssl x509 -req -in issuing.csr -CA root.crt -CAkey root.key -CAcreateserial -extfile ca.ext -out issuing.crt")
			}
			for _, id := range []string{"1", "2"} {
				o.expect(0, "", "enroll --request --id %s --out %[1]s", id)
				o.sh(fmt.Sprintf(`openssl x509 -req -in %s/gateway.csr -CA %s.crt -CAkey %[2]s.key -CAcreateserial %s -out own.crt
					cat own.crt issuing.crt > %[1]s/gateway.crt; cp trusted.crt %[1]s/ca.crt`, id, issuer, ca.signing))
			}
			verdict := o.sh("openssl verify -CAfile trusted.crt -untrusted 2/gateway.crt own.crt || true")
			if strings.Contains(verdict, "own.crt: OK") == ca.unsound {
				t.Fatalf("OpenSSL says: %s", verdict)
			}
			if ca.refusal != "" {
				o.expect(2, ca.refusal, "agent --credentials 1 --data data --listen 127.0.0.1:0 --api 127.0.0.1:0")
				return
			}
			first := o.start("1")
			o.awaitFound(first, "2", o.start("2"))
		})
	}
}

func TestTheAPISaysWhyItCannotUseAPSSKeyAndACommandWhyItCannotCheckOne(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	o := newOffice(t)
	o.expect(0, "", "authority init --dir ca")
	o.expect(0, "", "enroll --authority ca --id 1 --out 1")
	o.sh(newRoot + pssKey + `
		openssl req -nodes -keyout api.key -subj /CN=api -out api.csr ` + plainKey + `
		echo subjectAltName=IP:127.0.0.1 > api.ext
		openssl x509 -req -in api.csr -CA root.crt -CAkey root.key -CAcreateserial -extfile api.ext -out api.crt`)
	o.expect(2, "its key is RSA-PSS", "agent --credentials 1 --data data --listen 127.0.0.1:0 --api 127.0.0.1:0 --tls-cert root.crt --tls-key root.key")
	agent := o.start("1", "--tls-cert", o.dir+"/api.crt", "--tls-key", o.dir+"/api.key")
	o.expect(4, "is signed with RSA-PSS", "status --ca-file root.crt --api %s", agent.API)
}
