package chains

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// The constraints are those of RFC 5280, section 4.2.1.10.
var oidNameConstraints = asn1.ObjectIdentifier{2, 5, 29, 30}

const directoryNameTag = 4

type subtree struct {
	Base    asn1.RawValue
	Minimum int `asn1:"optional,tag:0"`
	Maximum int `asn1:"optional,tag:1,default:-1"`
}

// withoutNameConstraintsMark returns a copy that package x509 does not refuse for those. The caller must check the directory names.
func withoutNameConstraintsMark(c *x509.Certificate) *x509.Certificate {
	copied := *c
	copied.UnhandledCriticalExtensions = slices.DeleteFunc(slices.Clone(c.UnhandledCriticalExtensions), oidNameConstraints.Equal)
	return &copied
}

// checkDirectoryNames holds each subject of a path against the critical constraints above it. Package x509 has never heeded any others.
func checkDirectoryNames(path []*x509.Certificate) error {
	for i, issuer := range path {
		at := slices.IndexFunc(issuer.Extensions, func(e pkix.Extension) bool { return e.Critical && e.Id.Equal(oidNameConstraints) })
		if at < 0 {
			continue
		}
		permitted, excluded, sound := directoryNamesIn(issuer.Extensions[at].Value)
		if !sound {
			return fmt.Errorf("the name constraints of %.120q cannot be read, or have a minimum or maximum", issuer.Subject)
		}
		for j, c := range path[:i] {
			if j > 0 && bytes.Equal(c.RawSubject, c.RawIssuer) {
				continue // It only passes from one of a CA's keys to the next.
			}
			var subject pkix.RDNSequence
			_, err := asn1.Unmarshal(c.RawSubject, &subject)
			within := func(tree pkix.RDNSequence) bool { return beginsWith(subject, tree) }
			if err != nil || len(permitted) > 0 && !slices.ContainsFunc(permitted, within) || slices.ContainsFunc(excluded, within) {
				return fmt.Errorf("the name constraints of %.120q do not allow the subject %.120q", issuer.Subject, c.Subject)
			}
		}
	}
	return nil
}

func directoryNamesIn(extension []byte) (permitted, excluded []pkix.RDNSequence, sound bool) {
	var constraints struct {
		Permitted []subtree `asn1:"optional,tag:0"`
		Excluded  []subtree `asn1:"optional,tag:1"`
	}
	_, err := asn1.Unmarshal(extension, &constraints)
	sound = err == nil
	read := func(trees []subtree) (names []pkix.RDNSequence) {
		for _, tree := range trees {
			if tree.Base.Class == asn1.ClassContextSpecific && tree.Base.Tag == directoryNameTag {
				var name pkix.RDNSequence
				_, err := asn1.Unmarshal(tree.Base.Bytes, &name)
				names, sound = append(names, name), sound && err == nil && tree.Minimum == 0 && tree.Maximum < 0
			}
		}
		return names
	}
	permitted, excluded = read(constraints.Permitted), read(constraints.Excluded)
	return permitted, excluded, sound
}

func beginsWith(name, tree pkix.RDNSequence) bool {
	return len(name) >= len(tree) && slices.EqualFunc(name[:len(tree)], tree, func(a, b pkix.RelativeDistinguishedNameSET) bool {
		return holdsAll(a, b) && holdsAll(b, a)
	})
}

func holdsAll(set, of pkix.RelativeDistinguishedNameSET) bool {
	return !slices.ContainsFunc(of, func(wanted pkix.AttributeTypeAndValue) bool {
		return !slices.ContainsFunc(set, func(held pkix.AttributeTypeAndValue) bool {
			return held.Type.Equal(wanted.Type) && sameValue(held.Value, wanted.Value)
		})
	})
}

// sameValue lets case and runs of spaces differ. A value of a type that cannot be read equals none.
func sameValue(a, b any) bool {
	textA, isText := a.(string)
	textB, bothText := b.(string)
	if isText && bothText {
		return slices.EqualFunc(strings.Fields(textA), strings.Fields(textB), strings.EqualFold)
	}
	return a != nil && reflect.DeepEqual(a, b)
}
