#!/usr/bin/env python3
"""Measures the completion feed, the list's filters, waiting requests and the example backend.

The local cluster has a PostgreSQL primary and two standbys. Every answer is checked.
"""
import argparse
import asyncio
import json
import pathlib
import random
import re
import resource
import runpy
import signal
import subprocess
import tempfile
import time
import urllib.parse
from typing import Any, Optional

Json = dict[str, Any]
Histogram = dict[float, int]  # Cumulative counts, by upper limit.
SMALL_WORLD = {"projectile_count": 12, "bouncing_count": 4, "steered_count": 2}


class Cluster:
    def __init__(self, description: Json):
        self.store_url: str = description["store_url"]
        self.nodes = [urllib.parse.urlsplit(node["api_url"]) for node in description["nodes"]]
        self.key_directory = pathlib.Path(description["key_directory"])
        self.credential = (self.key_directory / "admin.credentials").read_text().strip()

    async def fetch_text(self, node_index: int, path: str, body: Optional[Json] = None) -> str:
        node = self.nodes[node_index]
        reader, writer = await asyncio.open_connection(node.hostname, node.port)
        content = "" if body is None else json.dumps(body)
        writer.write(f"{'GET' if body is None else 'POST'} {path} HTTP/1.0\r\n"
                     f"Authorization: Bearer {self.credential}\r\n"
                     f"Content-Length: {len(content)}\r\n\r\n{content}".encode())
        head, _, text = (await reader.read()).decode().partition("\r\n\r\n")
        writer.close()
        assert " 200 " in head.partition("\r\n")[0], (path, head, text)
        return text

    async def call(self, node_index: int, path: str, body: Optional[Json] = None) -> Json:
        response: Json = json.loads(await self.fetch_text(node_index, "/v1/" + path, body))
        return response

    async def create_match(self, labels: Json) -> str:
        match = await self.call(1, "matches", {
            "player_capacity": 4, "spectator_capacity": 0, "parameters": SMALL_WORLD,
            "labels": labels})
        return str(match["match_id"])

    def query_store(self, sql: str) -> str:
        url = self.store_url + "&target_session_attrs=primary"
        return subprocess.check_output(["psql", "-qAt", "-v", "ON_ERROR_STOP=1", url],
                                       input=sql, text=True)


def print_latencies(name: str, seconds: list[float]) -> None:
    ordered = sorted(seconds)
    p50, p99, longest = (1000 * ordered[int(share * (len(ordered) - 1))] for share in (.5, .99, 1))
    print(f"{name}: {len(ordered)} samples; p50 {p50:.1f}, p99 {p99:.1f}, max {longest:.1f} ms",
          flush=True)


async def measure_feed(cluster: Cluster, match_count: int, event_count: int) -> None:
    """Times each match from the backend's `end` request until the feed has its result."""
    request_times: dict[str, float] = {}
    latencies: list[float] = []
    latencies_after_decision: list[float] = []

    async def run_matches(count: int) -> None:
        for _ in range(count):
            match_id = await cluster.create_match({})
            for first in range(0, event_count, 64):
                await asyncio.gather(*(
                    cluster.call(1, f"matches/{match_id}/commands", {"command": "say " + 508 * "x"})
                    for _ in range(min(64, event_count - first))))
            await asyncio.sleep(random.uniform(0.1, 0.5))
            request_times[match_id] = time.time()
            await cluster.call(1, f"matches/{match_id}/end", {})

    async def follow_feed() -> None:
        cursor = (await cluster.call(0, "completions"))["next_cursor"]
        while len(latencies) < match_count // 2 * 2:
            page = await cluster.call(0, f"completions?wait_s=30&cursor={cursor}")
            now, cursor = time.time(), page["next_cursor"]
            for entry in page["completions"]:
                match = entry["match"]
                assert entry["result"]["phase"] == "ended", entry
                latencies.append(now - request_times.pop(match["match_id"]))
                latencies_after_decision.append(now - match["end_unix_time_s"])
                acknowledgements.append(asyncio.create_task(
                    cluster.call(2, f"matches/{match['match_id']}/result/acknowledge", {})))

    acknowledgements: list[asyncio.Task[Json]] = []
    await asyncio.gather(follow_feed(), *(run_matches(match_count // 2) for _ in range(2)))
    await asyncio.gather(*acknowledgements)
    print_latencies(f"end request to feed, {event_count} events of 508 bytes", latencies)
    print_latencies("  from the match's end time", latencies_after_decision)


async def measure_backend(cluster: Cluster, event_count: int) -> None:
    """Lists the example backend's requests for a match of 64 seats, whose events all score."""
    backend = runpy.run_path(str(pathlib.Path(__file__).parents[1] / "examples/backend/backend.py"))
    api = backend["TickwireApi"]([cluster.nodes[0].geturl()], cluster.key_directory, None)
    send_request = api.send_request

    def send_timed_request(path: str, body: Optional[Json], timeout_s: float) -> Json:
        start_time = time.monotonic()
        response: Json = send_request(path, body, timeout_s)
        print(f"{path.partition('?')[0]}: {1000 * (time.monotonic() - start_time):.0f} ms")
        assert "events" not in response or len(response["events"]) == event_count
        return response

    api.send_request = send_timed_request
    tickets = {f"player-{index}": backend["Ticket"](f"player-{index}") for index in range(64)}
    backend["Matchmaker"](api, len(tickets), 0, SMALL_WORLD).create_match(dict(tickets))
    path = "matches/" + tickets["player-0"].assignment.get()["match_id"]
    for first in range(0, event_count, 64):
        await asyncio.gather(*(cluster.call(1, f"{path}/commands", {"command": f"say {index:016}"})
                               for index in range(first, min(first + 64, event_count))))
    await cluster.call(1, f"{path}/end", {})
    entry = api.get("completions", wait_s=30)["completions"][0]
    with tempfile.TemporaryDirectory() as directory:
        payouts = backend["PayoutService"](api, backend["Ledger"](f"{directory}/ledger"),
                                           "announcement", "text")
        payouts.settle_match(entry["match"], entry["result"])
    assert (await cluster.call(1, path))["is_result_acknowledged"]


async def measure_filters(cluster: Cluster, row_count: int) -> None:
    """Copies real rows: 1 in 143 runs, 1 in 1,000 is unacknowledged, and the others are done."""
    templates = {}
    for kind in ("running", "unacknowledged", "even", "odd"):
        labels = {"side": "odd" if kind == "odd" else "even", f"{kind}-only": "1", "mode": "duel"}
        match_id = templates[kind] = await cluster.create_match(labels)
        if kind != "running":
            await cluster.call(1, f"matches/{match_id}/end", {})
            await cluster.call(1, f"matches/{match_id}/result")
        if kind in ("even", "odd"):
            await cluster.call(1, f"matches/{match_id}/result/acknowledge", {})
    cluster.query_store(f"""
        CREATE TEMPORARY TABLE copies AS SELECT md5(number::TEXT) || '-copy-of-it' AS id, number,
          CASE WHEN number % 143 = 0 THEN '{templates["running"]}'
               WHEN number % 1000 = 1 THEN '{templates["unacknowledged"]}'
               WHEN number % 2 = 0 THEN '{templates["even"]}'
               ELSE '{templates["odd"]}' END AS match_id
        FROM generate_series(1, {row_count}) AS number;
        INSERT INTO tickwire_matches SELECT id, 0, number, revision, phase, record, result_revision,
          is_complete, acknowledgement_time FROM copies JOIN tickwire_matches USING (match_id);
        INSERT INTO tickwire_search_keys
          SELECT search_key, id FROM copies JOIN tickwire_search_keys USING (match_id);
        INSERT INTO tickwire_unfinished_matches
          SELECT id, 0, tickwire_now() + 3600000000, number % 5 FROM copies WHERE number % 143 = 0;
        VACUUM ANALYZE; CHECKPOINT""")
    print(cluster.query_store("""SELECT relname || ': ' || pg_total_relation_size(oid) / 1000000
        || ' MB' FROM pg_class WHERE relname IN ('tickwire_matches', 'tickwire_search_keys')"""))
    build = (await cluster.call(0, f"matches/{templates['running']}"))["build"]
    conditions: dict[str, Any] = {
        "": lambda match: True,
        "phase=running": lambda match: match["phase"] == "running",
        "phase=ended&is_result_acknowledged=false":
            lambda match: "unacknowledged-only" in match["labels"],
        f"build={build}&labels=side=odd": lambda match: match["labels"]["side"] == "odd",
        "labels=mode=duel&min_free_seats=4": lambda match: match["free_seat_count"] == 4,
        "labels=mode=none": lambda match: False,
        "labels=side=even,odd-only=1": lambda match: False,
        f"phase=ended&is_result_acknowledged=true&build={build}&labels=mode=duel,side=even,"
        "odd-only=1": lambda match: False}
    for query, is_expected in conditions.items():
        latencies, match_count = [], 0
        for _ in range(200):
            start_time = time.monotonic()
            text = await cluster.fetch_text(0, f"/v1/matches?after_match_id="
                                            f"{random.randrange(0xc000):04x}&{query}".rstrip("&"))
            latencies.append(time.monotonic() - start_time)
            matches = json.loads(text)["matches"]
            assert all(map(is_expected, matches)), query
            match_count += len(matches)
        print_latencies(f"list ?{query} ({match_count / 200:.0f} per page)", latencies)


def print_tick_delays(name: str, periods: list[tuple[Histogram, Histogram]]) -> None:
    counts = {limit: sum(end[limit] - start[limit] for start, end in periods)
              for limit in periods[0][0]}
    tick_count = counts[float("inf")]
    p50, p99, longest = (
        1000 * min(limit for limit in counts if counts[limit] >= share * tick_count)
        for share in (.5, .99, 1))
    print(f"{name}: {tick_count} ticks started within p50 {p50:g}, p99 {p99:g}, max {longest:g} ms",
          flush=True)


async def measure_waiting(cluster: Cluster, request_count: int) -> None:
    """Alternates periods without and with waiting requests, all of which node 0 receives."""
    match_ids = [await cluster.create_match({}) for _ in range(8)]
    cursor = (await cluster.call(0, "completions"))["next_cursor"]
    paths = [f"matches/{match_id}/events?wait_s=60&types=announcement" for match_id in match_ids]

    async def read_tick_delays() -> Histogram:
        counts: Histogram = {}
        for node_index in range(len(cluster.nodes)):
            for limit, count in re.findall(r'tick_start_delay_seconds_bucket\{.*le="(.*?)"\} (\d+)',
                                           await cluster.fetch_text(node_index, "/metrics")):
                counts[float(limit)] = counts.get(float(limit), 0) + int(count)
        return counts

    first_sequences = [1] * len(paths)
    for count in 3 * (0, 16, request_count):
        before = await read_tick_delays()
        tasks = []
        for index in range(count):
            tasks.append(asyncio.create_task(cluster.call(
                0, f"completions?wait_s=15&cursor={cursor}" if index % 2 else
                f"{paths[index // 2 % 8]}&first_sequence={first_sequences[index // 2 % 8]}")))
            # A node keeps only 1,024 connections that have not sent their request yet.
            if index % 100 == 99:
                await asyncio.sleep(0.02)
        await asyncio.sleep(1)
        arrived = await read_tick_delays()
        await asyncio.sleep(12)
        waited = await read_tick_delays()
        for index, match_id in enumerate(match_ids):
            await cluster.call(1, f"matches/{match_id}/commands", {"command": "say now"})
        pages = await asyncio.gather(*tasks)
        assert all(len(page["events"]) == 1 for page in pages[::2])
        assert all(page["completions"] == [] for page in pages[1::2])
        for index, path in enumerate(paths):
            page = await cluster.call(1, f"{path}&first_sequence={first_sequences[index]}")
            first_sequences[index] = page["next_sequence"]
        print_tick_delays(f"{count} requests wait", [(arrived, waited)])
        print_tick_delays("  while they arrive and are answered",
                          [(before, arrived), (waited, await read_tick_delays())])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tickwire", help="the path of the tickwire command")
    parser.add_argument("measurement", choices=("feed", "backend", "filters", "waiting"))
    parser.add_argument("--count", type=int,
                        help="matches (600), events (12000), rows (570000) or requests (4000)")
    parser.add_argument("--events", type=int, default=0, help="for feed: the events of each match")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with subprocess.Popen([arguments.tickwire, "cluster", "up", "--nodes=3", "--store-members=3",
                           "--json"], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            cluster = Cluster(json.loads(process.stdout.readline()))
            if arguments.measurement == "feed":
                asyncio.run(measure_feed(cluster, arguments.count or 600, arguments.events))
            elif arguments.measurement == "backend":
                asyncio.run(measure_backend(cluster, arguments.count or 12_000))
            elif arguments.measurement == "filters":
                asyncio.run(measure_filters(cluster, arguments.count or 570_000))
            else:
                asyncio.run(measure_waiting(cluster, arguments.count or 4000))
        finally:
            process.send_signal(signal.SIGINT)


if __name__ == "__main__":
    main()
