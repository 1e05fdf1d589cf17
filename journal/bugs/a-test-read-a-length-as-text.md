# A test read a frame's length as text

**Found by** CI, where `TestCallsPassThroughRealProxies/nginx` failed once and held back a release. The product was right.

**How it showed.** The watch got `200 OK` and the five bytes `00 00 00 02 5d`, and nothing more.

**Cause.** The test read a Connect stream up to the first `]`, which it took for the end of the page's events.
A frame begins with its length in binary, and the second byte of 605 is a `]`.
The page is usually 609 bytes long. It holds two revisions, whose high bits follow the clock and wrap every 2.4 hours,
so for about 85 s after each wrap they have 17 digits in place of 19. CI ran 89 s after one, and nginx happened to go first.

**Fix.** The test reads the frame's header, and then exactly that many bytes. It now also requires the whole page, and a frame that is not the stream's end.

**Test.** With an id that is four letters shorter, the old test failed 5 times of 5 with the same bytes, and the new one passed 5 of 5.

**Wrong guess.** The timestamps' trailing zeros were blamed first. They shorten a page by six bytes, once in a thousand runs.
The old test passed 150 runs in a row, because repeating a test does not move the time of day far enough.
