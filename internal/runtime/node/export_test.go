package node

// LookupHost lets tests stand in for DNS.
var LookupHost, IsLocal = &lookupHost, &isLocal
