package dns

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

const (
	feederLabel = "feeder"
	// serverLabel is unlike any host name, in case the zone is in a search list.
	serverLabel = "fernmoor-ns"
)

// directoryService is the SRV name of the directory's own port.
const directoryService = "fernmoor"

// errCutOff stands for a marked not-found or list, since DNS cannot carry the mark.
var errCutOff = errors.New("this gateway is cut off from most of the fleet, or the hosts are unsure of a leaf: ask another")

// errNoAddress keeps a list of addresses from passing for the whole feeder.
var errNoAddress = refusal{dns.ExtendedErrorCodeOther, "the feeder has leaves behind NAT, which have no address: ask for SRV"}

var zonePattern = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)+$`)

// resolver gives names their meaning. No records and no error is NODATA: the
// name exists, or names below it do, but it has nothing of that type.
type resolver struct {
	zone      string
	directory Directory
}

func (r resolver) isFeeder(name string) bool {
	return strings.HasSuffix(strings.ToLower(name), "."+feederLabel+"."+r.zone)
}

// isOwnName reports whether a name is one that the zone has whatever the fleet.
func (r resolver) isOwnName(name string) bool {
	label, _ := strings.CutSuffix(strings.ToLower(name), r.zone)
	return label == "" || label == serverLabel+"." || label == feederLabel+"."
}

// resolve answers a question that was sent to the address local.
func (r resolver) resolve(ctx context.Context, question dns.Question, local netip.Addr) (records, error) {
	switch {
	case !dns.IsSubDomain(r.zone, question.Name):
		return records{}, refusal{dns.ExtendedErrorCodeNotAuthoritative, "only " + r.zone + " is served"}
	case question.Qclass != dns.ClassINET, question.Qtype == dns.TypeAXFR, question.Qtype == dns.TypeIXFR:
		return records{}, refusal{dns.ExtendedErrorCodeNotSupported, "only class IN, and no transfers"}
	}
	labels := dns.SplitDomainName(strings.ToLower(question.Name))
	labels = labels[:len(labels)-dns.CountLabel(r.zone)]
	last := len(labels) - 1
	switch {
	case last < 0:
		return r.apexRecords(question, local), nil
	case last == 0 && labels[0] == serverLabel:
		return records{answers: ofType(question.Qtype, addressRecord(question.Name, local))}, nil
	case last == 0 && labels[0] == feederLabel:
		return records{}, nil
	case labels[last] == feederLabel:
		return r.resolveFeeder(ctx, question, labels[last-1], labels[:last-1])
	}
	return r.resolveGateway(ctx, question, labels[last], labels[:last])
}

func (r resolver) resolveGateway(ctx context.Context, question dns.Question, label string, below []string) (records, error) {
	id, err := parseGatewayLabel(label)
	if err != nil {
		return records{}, err
	}
	service, err := parseService(below)
	if err != nil {
		return records{}, err
	}
	found, err := r.directory.Lookup(ctx, id)
	if err != nil && found.Partitioned {
		return records{}, errCutOff
	}
	if err != nil {
		return records{}, err
	}
	gateway := found.Gateway
	port, published := gateway.Ports[service]
	switch {
	case len(below) == 0 && question.Qtype == dns.TypeTXT:
		return records{answers: textRecords(question.Name, gateway.Profile, found.AddressMarks)}, nil
	case service == "" || service == directoryService:
		return r.peerRecords(question, below, gateway.Peer), nil
	case !published:
		return records{}, fernmoor.ErrNotFound
	}
	return r.peerRecords(question, below, withPort(gateway.Peer, port)), nil
}

// parseGatewayLabel wants 0x before a short id. With the zone in a search list,
// a host name such as db1 would otherwise be answered with some gateway's address.
func parseGatewayLabel(label string) (fernmoor.ID, error) {
	const idDigits = 16
	id, err := fernmoor.ParseID(label)
	if err == nil && len(label) < idDigits && !strings.HasPrefix(label, "0x") {
		return 0, invalid.Errorf("write a gateway as %s or 0x%s", id, label)
	}
	return id, err
}

func parseFeederLabel(label string) (fernmoor.Range, error) {
	dash := strings.LastIndexByte(label, '-')
	if dash < 0 {
		return fernmoor.Range{}, invalid.Errorf("write a feeder as ID-BITS")
	}
	return fernmoor.ParsePrefix(label[:dash] + "/" + label[dash+1:])
}

func (r resolver) resolveFeeder(ctx context.Context, question dns.Question, label string, below []string) (records, error) {
	prefix, err := parseFeederLabel(label)
	if err != nil {
		return records{}, err
	}
	service, err := parseService(below)
	if err != nil {
		return records{}, err
	}
	if service != "" && service != directoryService {
		return records{}, invalid.Errorf("ask each gateway for its own ports")
	}
	members, err := r.members(ctx, prefix)
	if err != nil {
		return records{}, err
	}
	wantsAddresses := len(below) == 0 && slices.Contains([]uint16{dns.TypeA, dns.TypeAAAA, dns.TypeANY}, question.Qtype)
	if wantsAddresses && slices.ContainsFunc(members, func(p fernmoor.Peer) bool { return !hasAddress(p) }) {
		return records{}, errNoAddress
	}
	return r.peerRecords(question, below, members...), nil
}

// members returns all the gateways of a range, or an error.
func (r resolver) members(ctx context.Context, rest fernmoor.Range) (members []fernmoor.Peer, err error) {
	for {
		page, err := r.directory.Range(ctx, rest, MaxMembers+1-len(members))
		members = append(members, page.Gateways...)
		switch {
		case len(members) > MaxMembers:
			return nil, refusal{dns.ExtendedErrorCodeOther,
				fmt.Sprintf("more than %d gateways: use a longer prefix, or the HTTP API", MaxMembers)}
		case err != nil:
			return nil, err
		case page.Partitioned:
			return nil, errCutOff
		case page.Contested() != nil:
			return nil, page.Contested()
		case page.Next != nil:
			rest.From = *page.Next
		case len(members) == 0:
			return nil, fernmoor.ErrNotFound
		default:
			return members, nil
		}
	}
}

// parseService reads the labels before a gateway or feeder: none, _PROTOCOL, or
// _SERVICE._PROTOCOL. Published ports name no protocol, so both are answered.
func parseService(labels []string) (service string, err error) {
	if len(labels) == 0 {
		return "", nil
	}
	if protocol := labels[len(labels)-1]; len(labels) > 2 || (protocol != "_tcp" && protocol != "_udp") {
		return "", fernmoor.ErrNotFound
	}
	if len(labels) == 1 {
		return "", nil
	}
	service, ok := strings.CutPrefix(labels[0], "_")
	if !ok || service == "" || (service == directoryService && labels[1] != "_udp") {
		return "", fernmoor.ErrNotFound
	}
	return service, nil
}
