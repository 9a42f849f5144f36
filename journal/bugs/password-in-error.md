# Error messages quoted the password of a URL

**Found by** an independent, model-run test of access control: a misspelt `--store-uri=...` and a failed request to `--api-url` printed the
whole URL.

**Cause.** CLI11 quotes arguments, and the HTTP client quotes its URL. So did the errors for a URL that was passed to another option.

**Fix.** Usage errors, the final error of every command, the errors of settings and those of HTTP calls replace a URL's password, and the
value of `password=`, with `***`. A setting is redacted before it is shortened, which could remove the `@`.

**Cost.** A URL with a port and a later `@` is redacted although it has no password. A bare password that is passed as an unexpected
argument cannot be recognized.

**Test.** `PasswordRedactionTest.NoErrorHasThePasswordOfAnArgument`.
