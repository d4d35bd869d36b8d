package forward

import (
	"cmp"
	"fmt"
)

// reasonNames has each reason code of MQTT 5 that a publisher can get in a CONNACK, PUBACK or DISCONNECT.
// It is one table, since brokers send codes in packets that the specification does not list them for.
var reasonNames = map[byte]string{
	0x00: "normal disconnection",
	0x10: "no matching subscribers",
	0x80: "unspecified error",
	0x81: "malformed packet",
	0x82: "protocol error",
	0x83: "implementation specific error",
	0x84: "unsupported protocol version",
	0x85: "client identifier not valid",
	0x86: "bad user name or password",
	0x87: "not authorized",
	0x88: "server unavailable",
	0x89: "server busy",
	0x8a: "banned",
	0x8b: "server shutting down",
	0x8c: "bad authentication method",
	0x8d: "keep alive timeout",
	0x8e: "session taken over",
	0x90: "topic name invalid",
	0x91: "packet identifier in use",
	0x93: "receive maximum exceeded",
	0x94: "topic alias invalid",
	0x95: "packet too large",
	0x96: "message rate too high",
	0x97: "quota exceeded",
	0x98: "administrative action",
	0x99: "payload format invalid",
	0x9a: "retain not supported",
	0x9b: "QoS not supported",
	0x9c: "use another server",
	0x9d: "server moved",
	0x9f: "connection rate exceeded",
	0xa0: "maximum connect time",
}

// reason names a code, with the broker's own words if it gave any.
func reason(code byte, words string) string {
	text := fmt.Sprintf("%s (0x%02X)", cmp.Or(reasonNames[code], "an unknown reason"), code)
	if words != "" {
		text += fmt.Sprintf(": %.200q", words)
	}
	return text
}
