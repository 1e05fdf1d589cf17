# A Modify stayed on a cut fibre although its next option was free

**Found by** a model tester of the clients, with `fallback-stays-on-cut-fibre.py`.

**How it showed.** A stranded reservation was given the options "8 Mbps" and "8 Mbps on the spare path". It was confirmed on the cut link, and lapsed beside an empty path. With another path over the same cut link as its first option, it even moved there.

**Cause.** Anything that takes no more of a down link fits, so it wins as a first option. An earlier fix demoted only an option that named the reservation's own route, which is one of three ways to stay stranded.

**Fix.** The order now goes by the result. Once each option has followed its path, those that would leave a stranded reservation stranded go behind those that would not (`putStrandedLast`). They are still taken if nothing else fits.

**Test.** `TestAFallbackThatIsUpComesBeforeAnyOptionOnACutLink` in `internal/core/edge`.
