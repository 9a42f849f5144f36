# A failed reload changed the keys, and looked like a success

**Found by** an independent, model-run test of the operator's tools. The exit status of `systemctl reload` was a known
limit.

**Symptom.** With new keys and a certificate that did not match its key, the node logged `reload_failed`, but refused
the old credential and closed all API connections. `systemctl reload` reported success after any failure.

**Cause.** The node applied the keys before it read the certificate, and stopped its HTTP server before it tried the new
pair. The unit's reload command only sent SIGHUP.

**Fix.** The node reads all files, starts the new HTTP server beside the old one, and only then changes anything. It
writes the outcome to a file in the unit's `RuntimeDirectory`, for which the reload command waits. Checking the files
with a second `tickwire` command was rejected, because an edited `ExecStart` would have left it checking other files.

**Cost.** `systemctl reload` takes about 0.1 s longer. With the new unit and a node of 0.3.0, it times out.

**Tests.** `TlsTest.FailedReloadChangesNothing`, `ApiTest.RefusedCertificateLeavesPendingRequestsAlone` and
`ServiceTest.ReloadCommandFailsIfTheReloadFails`, which runs the unit's command with `sh` and not under systemd.
