package fernmoor

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

func explain(w base.Warning) Warning {
	peer := "another gateway"
	if w.Peer.IsValid() {
		peer = "the gateway at " + w.Peer.String()
	}
	warning := Warning{Code: string(w.Code), Peer: w.Peer}
	switch w.Code {
	case base.WarnIsolated:
		warning.Explanation = "No other gateway answers this one, so it can neither find nor be found."
		warning.NextStep = "Check the link, that UDP can come in as well as go out, " +
			"and that the seeds, network name and key match the fleet's. It keeps trying by itself."
	case base.WarnPartitioned:
		warning.Explanation = "This gateway reaches less than half of its fleet, or is new and has not heard from most of its seeds. It is cut off, or most of the fleet is down. " +
			"Its not-found and its lists hold only for its own side."
		warning.NextStep = "Check the links that lead from this site to the rest, and ask a gateway elsewhere before taking any for dark. It rejoins by itself. " +
			"If the fleet has really shrunk or its seeds were retired, correct expect_gateways or seed."
	case base.WarnSilentSeed:
		warning.Explanation = "This gateway has met only other newcomers, and it or one of them has reached none of its seeds. " +
			"They start no fleet of their own, since the real one may run behind those seeds."
		seed := "the seeds of the newcomer whose warning names one"
		if w.Peer.IsValid() {
			seed = "the seed at " + w.Peer.String()
		}
		warning.NextStep = "Check " + seed + ", and the way there. To start a new fleet here, give one gateway no seeds, or add its own address to them."
	case base.WarnWrongKey:
		warning.Explanation = "This gateway cannot read " + peer + ", which uses a key that is not in this one's key file."
		warning.NextStep = "Check both key files against the fleet's current one, and replace whichever is out of date. No restart is needed. " +
			"Never take a key from the other gateway: it may be a retired one."
	case base.WarnRetiredKey:
		warning.Explanation = "This gateway refuses " + peer + ", which still uses a key that has been retired."
		warning.NextStep = "If that gateway is yours, give it the current key file. If it was lost or stolen, it is locked out, and nothing more needs doing here. Keep the old key retired."
	case base.WarnOtherVersion:
		warning.Explanation = "This gateway cannot talk to " + peer + ", which speaks another wire version. Each version sees only its own part of the fleet."
		warning.NextStep = "Upgrade the older of the two gateways. Until then, not-found may be wrong about gateways of the other version."
	case base.WarnDuplicateID:
		warning.Explanation = "This gateway has the same id as " + peer + ". Only one of them can be found."
		warning.NextStep = "Stop the copy, or give it its own id. A restored disk image is the usual cause. If the other was stolen, rotate the fleet key, or revoke its certificate if it has one."
	case base.WarnUnreachableAddress:
		warning.Explanation = "Other gateways hear this one but cannot reach it at its address, or that address holds only on its own machine or LAN. So it is kept out of the fleet."
		warning.NextStep = "Give the machine an address that all gateways reach, and let UDP in to that port. Check the listen and advertise settings: behind a port forward, advertise the outer address."
	case base.WarnTranslatedAddress:
		warning.Explanation = "Other gateways see this one at an address that its machine does not have, as behind NAT. " +
			"Either that keeps it out of the fleet, or it is found there, where clients may not reach its other ports."
		warning.NextStep = "Give the machine a routed address, for example through a VPN. " +
			"If the router translates one to one or forwards the UDP port, set the outer address as --advertise. Behind a carrier's NAT, run it with --leaf."
	case base.WarnShortOfCPU:
		warning.Explanation = "This gateway keeps waiting for the processor, so its answers are slow and others route around it."
		warning.NextStep = "See what else is running on the machine. The promises hold while it runs at least every 1.5 s."
	case base.WarnOverBudget:
		warning.Explanation = "This gateway is overloaded: it was asked to send more than its budget allows, and has refused some requests."
		warning.NextStep = "This passes after a storm. If it lasts, spread clients over more gateways, or raise its --budget if the link can carry it."
	case base.WarnFleetTooLarge:
		warning.Explanation = "The fleet has lately had over 131,072 members, so a watch or outage list of all of them turns stale. " +
			"Or it has had 98,304 leaves, so one with a further id cannot join."
		warning.NextStep = "Give each control center a part of the fleet with --picture, and a new leaf the id of a retired one. " +
			"Or split the fleet into networks."
	case base.WarnHighDegree:
		warning.Explanation = "By chance, this gateway has unusually many neighbors for a fleet of this size."
		warning.NextStep = "Nothing: answers stay right, and its upkeep is a little higher."
	default:
		return explainLink(w, peer)
	}
	return warning
}

// explainLink explains trouble with the link or a path.
func explainLink(w base.Warning, peer string) Warning {
	warning := Warning{Code: string(w.Code), Peer: w.Peer}
	switch w.Code {
	case base.WarnRelayed:
		warning.Explanation = "This gateway and " + peer + " reach each other only through a third, so answers may be slower."
		warning.NextStep = "Let UDP pass both ways between the two."
	case base.WarnRepliesOnly:
		warning.Explanation = "Only gateways that this one has written to can reach it, so the answers to many of its requests are lost."
		warning.NextStep = "Let UDP in to its port from the whole fleet. A firewall that passes only replies is the usual cause."
	case base.WarnLinkOutage:
		warning.Explanation = "All neighbors fell silent together and have just come back. Either this gateway's own link was out, or they all were."
		warning.NextStep = "If it recurs while they run, check the radio, its antenna and its power."
	case base.WarnSlowLink:
		warning.Explanation = "Even the quickest round trip from this gateway takes a second, so its answers are slow and its death is noticed late."
		warning.NextStep = "Nothing on a satellite link. Otherwise look for a full queue on the backhaul. The promises hold up to 3 s."
	case base.WarnLossyLink:
		warning.Explanation = "Over a third of this gateway's probes go unanswered by neighbors that are running."
		warning.NextStep = "Check the signal, and what else uses the link."
	default:
		return explainCertificate(w, peer)
	}
	return warning
}

// explainCertificate explains the trouble that only a fleet with certificates has.
func explainCertificate(w base.Warning, peer string) Warning {
	warning := Warning{Code: string(w.Code), Peer: w.Peer}
	switch w.Code {
	case base.WarnUntrusted:
		warning.Explanation = "This gateway cannot talk to " + peer + ": one of the two has a certificate whose authority is not in the other's ca.crt."
		warning.NextStep = "If this gateway is isolated, enroll it with the fleet's authority. Otherwise the other is locked out: enroll it if it is yours."
	case base.WarnRevoked:
		warning.Explanation = "This gateway's certificate has been revoked, so it is shut out of the fleet."
		warning.NextStep = "If it is to serve again, enroll it anew, install those credentials, and reload it."
	case base.WarnFleetKey:
		warning.Explanation = "This gateway has a certificate, but its fleet still uses a key file. Whoever has that file can claim any id."
		warning.NextStep = "Once every gateway has a certificate, run 'fernmoor revoke --fleet-key'. Until then, each needs the key file too."
	default:
		return explainLeaves(w)
	}
	return warning
}

// explainMachine explains trouble that lies on the gateway's own machine, and says that it knows no other.
func explainMachine(w base.Warning) Warning {
	warning := Warning{Code: string(w.Code), Peer: w.Peer}
	switch w.Code {
	case node.WarnCrashLoop:
		warning.Explanation = "This gateway keeps dying: each of its last 3 runs ended within 5 minutes, with no clean stop."
		warning.NextStep = "Check its power, and look in the system's log for a panic, the watchdog or a lack of memory. The warning ends after 5 minutes of running."
	case node.WarnCannotSave:
		warning.Explanation = "This gateway cannot write its data folder. It works, but a restart may depend on its seeds."
		warning.NextStep = "The log has the cause. Make the folder writable: the gateway tries again by itself."
	case node.WarnExposedSecret:
		warning.Explanation = "Every user of this gateway's machine can read its private key, fleet key, API token or TLS key."
		warning.NextStep = "Run 'chmod o= FILE' on the file that the log names. If others use the machine, replace the secret too."
	case node.WarnBadFile:
		warning.Explanation = "A file with this gateway's settings, credentials, keys, tokens, TLS certificate or inventory has an error, or cannot be read. " +
			"Of a callers file only the good lines count. Of the others, the old content is in use, and the agent may not start again."
		warning.NextStep = "Correct the file that the log names. No restart is needed, but settings, credentials and an inventory need a reload."
	case node.WarnNotReloaded:
		warning.Explanation = "This gateway's settings or credentials have changed on its disk, and it still runs with the old ones."
		warning.NextStep = "Run 'systemctl reload fernmoor', or send it SIGHUP. Its log and its own status name any setting that needs a restart."
	case node.WarnTLSExpiry:
		warning.Explanation = "The TLS certificate of this gateway's API has expired, will within a week, or is not yet valid by its clock. " +
			"Clients on other machines refuse one that is out of date."
		warning.NextStep = "Check the clock, and replace the files of tls_cert and tls_key. No restart is needed."
	case node.WarnAddressGone:
		address := "an address"
		if w.Peer.IsValid() {
			address = w.Peer.Addr().String()
		}
		warning.Explanation = "This gateway listens on " + address + ", which its machine no longer has."
		warning.NextStep = "Bring that address back, or restart with another. With only a port in the listen setting, a gateway follows such changes by itself."
	default:
		warning.Explanation = "This gateway has trouble that the asking gateway's build does not know."
		warning.NextStep = "Run 'fernmoor status' on the gateway itself."
	}
	return warning
}
