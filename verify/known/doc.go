// Package known shows some of docs/known-issues.md and docs/concepts/limits.md on real processes. Its tests are
// expected failures: one fails if its bug has gone, or if its run proved nothing.
package known
