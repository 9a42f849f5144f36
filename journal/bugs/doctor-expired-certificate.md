# `doctor` accepted an expired certificate

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `doctor` printed `ok api_certificate` for a certificate that every client refuses.

**Cause.** It checked only that the certificate and the key are a pair.

**Fix.** It also compares the validity period of the chain's first certificate with the machine's clock.

**Cost.** None.

**Test.** `TlsTest.DoctorRefusesAnExpiredCertificate`.
