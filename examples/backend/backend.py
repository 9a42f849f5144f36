#!/usr/bin/env python3
"""A game's backend: it groups players into matches, refills free seats, and pays each result once.

A player calls `POST /queue/PLAYER_ID`, which returns a token, and `GET /balance/PLAYER_ID`. This
example does not authenticate players. docs/backend.md explains it.
"""
import argparse
import contextlib
import dataclasses
import http.client
import http.server
import json
import logging
import os
import pathlib
import queue
import re
import sqlite3
import ssl
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from typing import Any, Iterator, Optional

Json = dict[str, Any]

LABELS = {"backend": "example"}
COINS_PER_MATCH = 10
COINS_PER_SCORE = 1
FEED_WAIT_S = 60
EVENTS_PER_PAGE = 20_000  # A ten-minute arena match fits one page.
RETRY_DELAY_S = 1.0
MAX_ATTEMPT_COUNT = 10


class ApiError(Exception):
    """A request that Tickwire has refused, or that no node has answered."""

    def __init__(self, message: str, status: Optional[int]):
        super().__init__(message)
        self.status = status


class TickwireApi:
    """Sends each request to one node, and moves to the next node when that one fails."""

    def __init__(self, urls: list[str], key_directory: pathlib.Path, ca_file: Optional[str]):
        self.urls = urls
        self.url_index = 0
        self.tls_context = ssl.create_default_context(cafile=ca_file)
        self.admin, self.issuer = (
            (key_directory / f"{role}.credentials").read_text().split()[-1]
            for role in ("admin", "issuer"))

    def get(self, path: str, **fields: Any) -> Json:
        return self.send_request(f"{path}?{urllib.parse.urlencode(fields)}", None,
                                 fields.get("wait_s", 0) + 10)

    def post(self, path: str, **fields: Any) -> Json:
        # A creation waits for the level's load.
        return self.send_request(path, fields, 310 if path == "matches" else 10)

    def send_request(self, path: str, body: Optional[Json], timeout_s: float) -> Json:
        credential = self.issuer if path.endswith("/roster") else self.admin
        headers = {"Authorization": f"Bearer {credential}", "Tickwire-Issuer": self.issuer}
        data = None if body is None else json.dumps(body).encode()
        status: Optional[int]
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            url_index = self.url_index
            request = urllib.request.Request(f"{self.urls[url_index]}/v1/{path}", data, headers)
            try:
                with urllib.request.urlopen(request, timeout=timeout_s,
                                            context=self.tls_context) as response:
                    result: Json = json.load(response)
                    return result
            except urllib.error.HTTPError as error:
                cause, status = f"HTTP {error.code}: {error.read().decode().strip()}", error.code
                if error.code != 503:
                    break
            except (OSError, http.client.HTTPException) as error:
                cause, status = repr(error), None
            self.url_index = (url_index + 1) % len(self.urls)
            time.sleep(RETRY_DELAY_S if attempt_index > 0 else 0)
        raise ApiError(f"{path}: {cause}", status)


class Ledger:
    """The backend's only durable state."""

    def __init__(self, path: str):
        self.path = path
        with self.open_transaction() as database:
            database.execute("""CREATE TABLE IF NOT EXISTS balances (
                player_id TEXT PRIMARY KEY, coins INTEGER NOT NULL)""")
            database.execute("""CREATE TABLE IF NOT EXISTS payouts (
                match_id TEXT, incarnation TEXT, player_id TEXT, coins INTEGER NOT NULL,
                PRIMARY KEY (match_id, incarnation, player_id))""")

    @contextlib.contextmanager
    def open_transaction(self) -> Iterator[sqlite3.Connection]:
        with contextlib.closing(sqlite3.connect(self.path, timeout=30)) as database, database:
            database.execute("BEGIN IMMEDIATE")
            yield database

    def pay_match(self, match: Json, coins_by_player: dict[str, int]) -> None:
        """Pays only the coins that earlier calls for `match` have not paid."""
        with self.open_transaction() as database:
            for player_id, coins in coins_by_player.items():
                key = (match["match_id"], match["incarnation"], player_id)
                paid_coins = database.execute(
                    """SELECT coalesce(max(coins), 0) FROM payouts
                       WHERE match_id = ? AND incarnation = ? AND player_id = ?""",
                    key).fetchone()[0]
                if coins > paid_coins:
                    database.execute("REPLACE INTO payouts VALUES (?, ?, ?, ?)", (*key, coins))
                    database.execute(
                        """INSERT INTO balances VALUES (?, ?)
                           ON CONFLICT DO UPDATE SET coins = coins + excluded.coins""",
                        (player_id, coins - paid_coins))

    def read_balance(self, player_id: str) -> int:
        with self.open_transaction() as database:
            row = database.execute("SELECT coins FROM balances WHERE player_id = ?",
                                   (player_id,)).fetchone()
        return int(row[0]) if row else 0


class PayoutService:
    """Follows the completion feed. It saves no cursor, because the feed starts at the oldest
    result that is not acknowledged."""

    def __init__(self, api: TickwireApi, ledger: Ledger, score_event: str, score_field: str):
        self.api = api
        self.ledger = ledger
        self.score_event = score_event
        self.score_field = score_field
        self.failed_matches: queue.Queue[Json] = queue.Queue()

    def start_threads(self) -> None:
        for loop in (self.follow_feed, self.retry_failed_matches):
            threading.Thread(target=loop, daemon=True).start()

    def follow_feed(self) -> None:
        cursor = ""
        while True:
            try:
                page = self.api.get("completions", cursor=cursor, wait_s=FEED_WAIT_S)
            except ApiError as error:
                logging.warning("cannot read the feed: %s", error)
                time.sleep(RETRY_DELAY_S)
                continue
            cursor = page["next_cursor"]
            for entry in page["completions"]:
                self.settle_or_queue_match(entry["match"], entry["result"])

    def retry_failed_matches(self) -> None:
        """Runs in its own thread, so that the feed and the failed matches do not delay each other.
        Each attempt reads the result again, because its result_revision may have changed."""
        while True:
            match = self.failed_matches.get()
            if not self.settle_or_queue_match(match, None):
                time.sleep(RETRY_DELAY_S)

    def settle_or_queue_match(self, match: Json, result: Optional[Json]) -> bool:
        """Returns False if `match` was queued for another attempt."""
        try:
            self.settle_match(match, result)
        except ApiError as error:
            # An acknowledgement has taken effect, although its response may have been lost.
            if error.status != http.HTTPStatus.NOT_FOUND:
                logging.warning("cannot settle a match: %s", error)
                self.failed_matches.put(match)
                return False
        return True

    def settle_match(self, match: Json, result: Optional[Json]) -> None:
        # An unresolved match appears again when it has an outcome.
        if match["labels"] != LABELS or match["phase"] == "unresolved":
            return
        path = f"matches/{match['match_id']}"
        # An incomplete result is paid as it is. If more events arrive, it appears again.
        result = result or self.api.get(f"{path}/result", incarnation=match["incarnation"])
        version = {name: result[name] for name in ("incarnation", "result_revision")}
        coins_by_player = self.count_coins(self.read_events(path, version), result["saved_tick"])
        self.ledger.pay_match(match, coins_by_player)
        logging.info("paid match %s: %s", match["match_id"], result.get("result", ""))
        # After a crash at this point, the match is settled again, and the ledger pays nothing.
        self.api.post(f"{path}/result/acknowledge", **version)

    def read_events(self, path: str, version: Json) -> Iterator[Json]:
        page: Json = {"next_sequence": 1, "is_last_page": False}
        while not page["is_last_page"]:
            page = self.api.get(f"{path}/events", first_sequence=page["next_sequence"],
                                types=f"$join,$leave,{self.score_event}", is_decoded="true",
                                limit=EVENTS_PER_PAGE, **version)
            yield from page["events"]

    def count_coins(self, events: Iterator[Json], saved_tick: int) -> dict[str, int]:
        """Also pays the players who have left, and whose seats others have taken."""
        players_by_seat: dict[int, str] = {}
        coins_by_player: dict[str, int] = {}
        for event in events:
            fields = event["fields"]
            if event["tick"] > saved_tick:
                break
            if event["name"] != self.score_event and not fields["player_id"]:  # An AI player.
                continue
            if event["name"] == "$join":
                players_by_seat[fields["seat"]] = fields["player_id"]
                coins_by_player.setdefault(fields["player_id"], COINS_PER_MATCH)
            elif event["name"] == "$leave":
                del players_by_seat[fields["seat"]]
            elif fields[self.score_field] in players_by_seat:
                coins_by_player[players_by_seat[fields[self.score_field]]] += COINS_PER_SCORE
        return coins_by_player


@dataclasses.dataclass
class Ticket:
    player_id: str
    # Gets the match_id and the token, or None after an error.
    assignment: "queue.Queue[Optional[Json]]" = dataclasses.field(default_factory=queue.Queue)
    creation_time: float = dataclasses.field(default_factory=time.monotonic)


class Matchmaker:
    """Keeps its tickets only in memory. After a crash the players ask again, and a match that
    nobody has joined ends by itself. Its result is acknowledged from the feed."""

    def __init__(self, api: TickwireApi, match_size: int, fill_time_s: float, parameters: Json):
        self.api = api
        self.match_size = match_size
        self.fill_time_s = fill_time_s
        self.parameters = parameters
        self.new_tickets: queue.Queue[Ticket] = queue.Queue()

    def assign_tickets(self) -> None:
        while True:
            tickets = self.collect_tickets()
            try:
                if len(tickets) < self.match_size:
                    self.backfill_matches(tickets)
                if tickets:
                    self.create_match(tickets)
            except ApiError as error:
                logging.warning("cannot assign %d players: %s", len(tickets), error)
                for ticket in tickets.values():
                    ticket.assignment.put(None)

    def collect_tickets(self) -> dict[str, Ticket]:
        """Returns a match's worth of tickets, or fewer once the oldest has waited fill_time_s."""
        oldest = self.new_tickets.get()
        tickets = {oldest.player_id: oldest}
        with contextlib.suppress(queue.Empty):
            while len(tickets) < self.match_size:
                timeout_s = oldest.creation_time + self.fill_time_s - time.monotonic()
                ticket = self.new_tickets.get(timeout=max(timeout_s, 0))
                if ticket.player_id in tickets:
                    tickets[ticket.player_id].assignment.put(None)
                tickets[ticket.player_id] = ticket
        return tickets

    def backfill_matches(self, tickets: dict[str, Ticket]) -> None:
        labels = ",".join(f"{name}={value}" for name, value in LABELS.items())
        for match in self.api.get("matches", labels=labels, min_free_seats=1)["matches"]:
            players = [{"player_id": player_id} for player_id in tickets][:match["free_seat_count"]]
            if not players:
                return
            try:
                roster = self.api.post(f"matches/{match['match_id']}/roster", players=players)
            except ApiError as error:  # The list is seconds old, so the match may be full or over.
                logging.info("cannot backfill: %s", error)
                continue
            self.deliver_tokens(tickets, match["match_id"], roster["tokens"])

    def create_match(self, tickets: dict[str, Ticket]) -> None:
        match = self.api.post("matches", player_capacity=self.match_size, labels=LABELS,
                              parameters=self.parameters, has_seat_events=True,
                              players=[{"player_id": player_id} for player_id in tickets])
        self.deliver_tokens(tickets, match["match_id"], match["tokens"])

    @staticmethod
    def deliver_tokens(tickets: dict[str, Ticket], match_id: str, tokens: list[Json]) -> None:
        for token in tokens:
            tickets.pop(token["player_id"]).assignment.put(
                {"match_id": match_id, "token": token["token"]})


class PlayerServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port: int, matchmaker: Matchmaker, ledger: Ledger):
        super().__init__(("127.0.0.1", port), PlayerRequestHandler)
        self.matchmaker = matchmaker
        self.ledger = ledger


class PlayerRequestHandler(http.server.BaseHTTPRequestHandler):
    server: PlayerServer

    def do_POST(self) -> None:
        if player_id := self.read_player_id("queue"):
            ticket = Ticket(player_id)
            self.server.matchmaker.new_tickets.put(ticket)
            if assignment := ticket.assignment.get():
                self.send_json(200, assignment)
            else:
                self.send_json(503, {"error": "no match was assigned; repeat the request"})

    def do_GET(self) -> None:
        if player_id := self.read_player_id("balance"):
            self.send_json(200, {"coins": self.server.ledger.read_balance(player_id)})

    def read_player_id(self, operation: str) -> Optional[str]:
        if path := re.fullmatch(f"/{operation}/([A-Za-z0-9_.:-]{{1,64}})", self.path):
            return path[1]
        self.send_json(404, {"error": f"the path must be /{operation}/PLAYER_ID"})
        return None

    def send_json(self, status: int, body: Json) -> None:
        content = json.dumps(body).encode() + b"\n"
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


def exit_after_thread_error(failure: threading.ExceptHookArgs) -> None:
    """A supervisor restarts the backend, which is safe at any point."""
    logging.critical("a thread has failed", exc_info=failure.exc_value)
    os._exit(1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("api_urls", nargs="+", metavar="API_URL", help="the nodes' HTTP APIs")
    parser.add_argument("--key-directory", type=pathlib.Path, required=True,
                        help="has admin.credentials and issuer.credentials")
    parser.add_argument("--ca-file", help="verifies an https API")
    parser.add_argument("--database", default="ledger.sqlite", help="the ledger's SQLite file")
    parser.add_argument("--port", type=int, default=8080, help="for the players, on loopback")
    parser.add_argument("--match-size", type=int, default=4, choices=range(1, 129), metavar="N",
                        help="the seats of a match")
    parser.add_argument("--fill-time-s", type=float, default=2,
                        help="how long a player waits for a full match")
    parser.add_argument("--parameters", type=json.loads, default={},
                        help="the game's parameters, as a JSON object")
    parser.add_argument("--score-event", default="kill", help="the event type that earns a coin")
    parser.add_argument("--score-field", default="killer", help="its field with the earner's seat")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    api = TickwireApi(arguments.api_urls, arguments.key_directory, arguments.ca_file)
    ledger = Ledger(arguments.database)
    payouts = PayoutService(api, ledger, arguments.score_event, arguments.score_field)
    matchmaker = Matchmaker(api, arguments.match_size, arguments.fill_time_s, arguments.parameters)
    threading.excepthook = exit_after_thread_error
    payouts.start_threads()
    threading.Thread(target=matchmaker.assign_tickets, daemon=True).start()
    server = PlayerServer(arguments.port, matchmaker, ledger)
    logging.info("listening on port %d", server.server_port)
    with contextlib.suppress(KeyboardInterrupt):
        server.serve_forever()


if __name__ == "__main__":
    main()
