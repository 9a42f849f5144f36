# The test of an expired client certificate

`TlsTest.DoctorRefusesAnExpiredCertificate` passed `client.certificate_file` with port 0 in `client.bind`. The configuration refuses that
with status 2, so `doctor` never checked the certificate. The test now passes a reserved port, and expects the same status and message.
