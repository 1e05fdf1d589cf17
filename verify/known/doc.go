// Package known holds docs/known-issues.md and docs/concepts/limits.md to the tests that they name, and shows some of their
// entries on real processes. Those tests are expected failures: one fails if its problem has gone, or shows without its trigger.
package known
