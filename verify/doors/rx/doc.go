// Package rx tests Diameter Rx on real gateways and edges, with sipp's calls through Kamailio.
package rx
