// Package directory has the requests, answers and errors of the directory, and helpers for pages and watches.
//
// An embedded gateway and the client of an agent both use them. It imports nothing of the protocol,
// so a program that only asks an agent links no gateway.
package directory
