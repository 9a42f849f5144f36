# `doctor` named the API's certificate when the players' one had expired

**Found by** an independent, model-run test of the operator's tools.

**Cause.** Both checks share a function, which had the name `api.certificate_file` in its messages.

**Fix.** The caller passes the setting's name.

**Test.** `TlsTest.DoctorRefusesAnExpiredCertificate`.
