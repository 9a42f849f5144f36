#!/usr/bin/env python3
"""Measures how a cluster of three nodes recovers from each of four short faults, at each load.

Each line of the output is one run of `tickwire scenario run`: the match size, the workers per node,
the load in percent, the fault, the mean snapshots per second before the fault and at the end, the
seconds from the fault's end until the rate stays above 90% of the former one (`-` for never), and
the counts of disconnects, aborts, violations and changes of primary.
"""
import argparse
import dataclasses
import json
import os
import pathlib
import re
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from queue import Queue

NODE_COUNT = 3
CORES_PER_WORKER_OF_A_NODE = 8  # Three for the nodes, and five for the bots and the store.
WARMUP_S, FAULT_START_S, FAULT_END_S, END_S = 6, 8, 10, 22
FAULTS = {
    "pause": 'action = "pause"\ntarget = "primary"\nduration_s = 0.3',
    "kill": 'action = "kill"\ntarget = "primary"\nduration_s = 2',
    "drain": 'action = "drain"\ntarget = "primary"\nduration_s = 2',
    "stall": 'action = "cpu_steal"\ntarget = "all_nodes"\nshare = 0.5\ndelay_ms = 60\n'
             'duration_s = 2',
}
# For each match size: the matches per worker at a load of 100%, and the scenario's further keys.
SIZES = {
    "full": (10, ""),
    "small": (64, "player_count = 2\n[world]\nprojectile_count = 12\nbouncing_count = 4\n"
                  "steered_count = 2"),
}


@dataclasses.dataclass
class Cell:
    size: str
    worker_count: int
    load_percent: int
    fault: str

    def format_scenario(self) -> str:
        matches_per_worker, size_keys = SIZES[self.size]
        match_count = NODE_COUNT * self.worker_count * matches_per_worker * self.load_percent // 100
        return f"""warmup_s = {WARMUP_S}
duration_s = {END_S - WARMUP_S}
[cluster]
node_count = {NODE_COUNT}
threads_per_node = {self.worker_count}
pin_cores = true
[match]
count = {match_count}
start_spread_s = {WARMUP_S - 2}
{size_keys}
[players]
frame_rate = 60
light_share = 0.9
[[link]]
rtt_ms = [40, 200]
mtu = 1500
[[fault]]
at_s = {FAULT_START_S - WARMUP_S}
{FAULTS[self.fault]}
"""


def measure_cell(tickwire: str, cell: Cell, cores: list[int]) -> str:
    label = f"{cell.size} {cell.worker_count} {cell.load_percent} {cell.fault}"
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = pathlib.Path(directory, "cell.toml")
        page_path = pathlib.Path(directory, "report.html")
        scenario_path.write_text(cell.format_scenario())
        process = subprocess.run(
            ["taskset", "-c", ",".join(map(str, cores)), tickwire, "scenario", "run",
             str(scenario_path), "--json", "--html", str(page_path)],
            capture_output=True, text=True, check=False)
        if not page_path.exists():
            return f"{label} has no report: {process.stderr.strip()[-80:]}"
        # Only the page has the rate of each second, with no client excluded.
        points = re.findall(r"<title>mean from (\d+) s: ([\d.]+)</title>", page_path.read_text())
    rates = [0.0] * END_S
    for second, rate in points:
        if int(second) < END_S:
            rates[int(second)] = float(rate)
    initial_rate = statistics.mean(rates[WARMUP_S:FAULT_START_S])
    recovery_s = max((second + 1 - FAULT_END_S for second in range(FAULT_END_S, END_S)
                      if rates[second] < 0.9 * initial_rate), default=0)
    report = json.loads(process.stdout)
    return (f"{label} {initial_rate:.0f} {statistics.mean(rates[-2:]):.0f} "
            f"{'-' if FAULT_END_S + recovery_s == END_S else recovery_s} "
            f"{report['clients_disconnected']} {report['matches_aborted']} "
            f"{sum(report['violations'].values())} {report['primary_change_count']}")


def measure_cells(tickwire: str, cells: list[Cell]) -> None:
    """Runs `cells`, which have one worker_count, concurrently on disjoint cores."""
    cores = sorted(os.sched_getaffinity(0))
    core_count = CORES_PER_WORKER_OF_A_NODE * cells[0].worker_count
    free_core_sets: Queue[list[int]] = Queue()
    for start in range(0, len(cores) - core_count + 1, core_count):
        free_core_sets.put(cores[start:start + core_count])
    if free_core_sets.empty():
        raise SystemExit(f"a run needs {core_count} cores, but {len(cores)} are available")

    def measure_on_free_cores(cell: Cell) -> str:
        core_set = free_core_sets.get()
        try:
            return measure_cell(tickwire, cell, core_set)
        finally:
            free_core_sets.put(core_set)

    with ThreadPoolExecutor(free_core_sets.qsize()) as pool:
        for line in pool.map(measure_on_free_cores, cells):
            print(line, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tickwire", help="the path of the program")
    tickwire = parser.parse_args().tickwire
    measure_cells(tickwire, [Cell(size, 1, load_percent, fault) for size in SIZES
                             for load_percent in (50, 100, 150) for fault in FAULTS])
    measure_cells(tickwire, [Cell("full", 2, 100, fault) for fault in FAULTS])


if __name__ == "__main__":
    main()
