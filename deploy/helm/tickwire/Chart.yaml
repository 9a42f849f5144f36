apiVersion: v2
name: tickwire
description: The nodes of a Tickwire cluster, one on each machine. It does not include PostgreSQL.
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
