// Package outages tests outages on real processes, with the real Alertmanager.
package outages
