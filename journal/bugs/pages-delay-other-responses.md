# Reads of event pages delayed a token by 10 s

Found by an independent, model-run test of the guards. With 2,000 concurrent reads at one node, a token for another match took 9 to 13 s.

**Cause.** One thread encoded all responses in order, about 150 full pages per second, and the request timeout ended before that queue.

**Fix.** Other responses pass the queued pages, and a page that is still queued at its request's deadline becomes `unavailable`.

**Cost.** The work for such a page is wasted. In that test the token now took under 0.1 s, and 1,255 of the 2,000 reads got 503 within 4.8 s.

**Test.** `ResponseEncoderTest`.
