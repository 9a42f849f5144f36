# Test changes for the fleet scenario

| Test | Change | Reason |
| --- | --- | --- |
| `FleetModelTest` | It turns the file's four workers per machine into four nodes, so its cluster is the same as before. Its run now also loses the store's primary. | `scenarios/fleet.toml` has one node per machine, and a further fault. |
| `read_zone_loss` in `known_issues_test.cpp` | It sets `threads_per_node = 1`, so its workload is the same as before. | The same |
