// Package known shows, on real processes, each bug that the README lists as a known issue. Its tests are
// expected failures: one fails if its bug has gone, or if its run proved nothing.
package known
