// Package known shows some of the limits in docs/known-issues.md on real processes. Its tests are
// expected failures: one fails if its bug has gone, or if its run proved nothing.
package known
