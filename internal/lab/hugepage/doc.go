// Package hugepage puts the heap on huge pages where the kernel gives them only on request.
// A process that hops between thousands of gateways otherwise misses the TLB at nearly every step.
package hugepage
