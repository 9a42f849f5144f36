# docs/containers.md explains the set-up.

# Required. It must have your game's server as `tickwire` in its PATH, and a shell.
image: ""
imagePullSecrets: []

# Required. An existing Secret, whose files the nodes find in /etc/tickwire: those of
# `tickwire keys generate`, api.pem, api-key.pem, store.password, and those that you refer to below.
secretName: ""

replicas: 5
threads: 4
# Further keys of docs/deployment.md as flags, such as --network-link-mbit-s=10000.
extraArgs: []

store:
  # Required, and without a password: postgresql://tickwire@db/tickwire?sslrootcert=/etc/tickwire/store-ca.pem
  url: ""
  clusterName: tickwire
  requireSynchronousStandby: true

replay:
  # If set, the Secret must have replay.credentials.
  bucketUrl: ""
  region: us-east-1

# The pods use their machine's network. Each thread adds one client port and one peer port.
ports:
  client: 7000
  peer: 7500
  api: 7400

# A shell command that prints the IP address to which players send. Change it if the machines'
# primary address is private.
publicAddressCommand: echo "$HOST_IP"
# A shell command that prints the zone. POD_ZONE is the pod's label topology.kubernetes.io/zone.
zoneCommand: echo "${POD_ZONE:-default}"

drainTimeoutSeconds: 30
# Above the length of your longest match.
upgradeTimeoutSeconds: 3600

storage:
  size: 50Gi
  className: ""

# Set no CPU limit: throttling delays ticks.
resources:
  requests:
    cpu: 5
    memory: 4Gi
nodeSelector: {}
tolerations: []

# Requires an adapter that serves the custom metric tickwire_match_slot_usage of the pods, as
# docs/containers.md defines it.
autoscaling:
  enabled: false
  maxReplicas: 20
  targetSlotUsage: 700m
