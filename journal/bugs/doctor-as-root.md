# `doctor` passed with files that the node could not read

**Found by** a model-run trial of the manual, as [a new reader](../new-reader-trial-0.3.md).

**Symptom.** After a key file was copied as root, `doctor` passed and the node failed with `Permission denied`.

**Cause.** The manual runs `doctor` as root, who can read every file.

**Fix.** As root, `doctor` reads the keys and TLS files again on a thread that has the file permissions of the user
`tickwire`, or of `--user`. It skips the check if that user does not exist.

**Cost.** Where the user `tickwire` exists but the node runs as another, `doctor` needs `--user`.

**Test.** `ServiceTest.DoctorAsRootChecksThatTheNodesUserCanReadTheKeys`, which needs root.
