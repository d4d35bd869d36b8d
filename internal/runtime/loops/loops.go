// Package loops serves the sockets and alarms of thousands of nodes in one process, at
// less cost than a goroutine for each. Set a node's Config.TakeSeat to TakeSeat.
package loops
