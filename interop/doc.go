// Package interop tests that other people's programs, unmodified, find each
// other through Lanternway. Each runs beside a node of its own, on a host with
// no route out. Homes are tested the same way, behind masquerading and miniupnpd.
// The module in kubo/ keeps IPFS out of this one's dependencies.
package interop
