package resolve

// LookupHost lets tests stand in for DNS.
var LookupHost = &lookupHost
