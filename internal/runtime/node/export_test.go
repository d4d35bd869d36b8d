package node

// LookupHost lets tests stand in for DNS.
var LookupHost = &lookupHost
