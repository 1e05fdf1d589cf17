// Package gateway tests 'headroom gateway' with real edges and real clients.
package gateway
