# Quotes, a comment or white space became part of a secret

**Found by** an independent, model-run test of deployments: the errors were `InvalidAccessKeyId` and `password authentication failed`, and
named no file.

**Cause.** Both readers took the rest of the line, or of the file, as the secret.

**Fix.** A credential in quotes or with a comment is refused when the file is read, so also at a node's start. Blank lines after a password
are ignored. A final space can belong to a password that works, so it stays, and a failed authentication names it.

**Cost.** A secret key that really is enclosed in quotes, or has ` #` or ` ;`, no longer works.

**Test.** `SecretFileTest`.
