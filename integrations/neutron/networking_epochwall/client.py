"""A client of the Epochwall API. It does not depend on Neutron."""

import json
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

import urllib3

JsonObject = dict[str, Any]
Query = Mapping[str, str | int]

FIRST_ATTEMPT_TIMEOUT_S = 2.0
RESPONSE_MARGIN_S = 1.0
RETRY_DELAY_S = 0.1
CONNECTIONS_PER_NODE = 16
RETRIED_STATUSES = {408, 429, 503, 504}
RETRIED_CODES = {"change-pending", "fence-pending"}
CHANGES_PATH = "/v1/changes"


class EpochwallError(Exception):
    """A call that did not succeed."""


class DeadlineError(EpochwallError):
    """The deadline passed without a final answer. A write may still take effect."""


class RefusalError(EpochwallError):
    """The API answered with a problem that a repeat would not change."""

    def __init__(self, request: str, status: int, problem: JsonObject) -> None:
        self.status = status
        self.problem = problem
        self.code = str(problem.get("type", "")).rpartition(":")[2]
        super().__init__(f"{request} returned {status} {self.code}: {problem.get('detail')}")


@dataclass(frozen=True)
class CallOptions:
    deadline: float
    """On the clock of `time.monotonic`."""
    tenant: str | None = None
    """The tenant for which a delegate token acts."""
    user: str | None = None
    """The user that a delegate token names in the audit trail."""

    @staticmethod
    def from_timeout(timeout_s: float, user: str | None = None) -> "CallOptions":
        return CallOptions(time.monotonic() + timeout_s, user=user)


def _require_enforcement(request: str, change: JsonObject) -> JsonObject:
    if change.get("state") != "enforced":
        raise EpochwallError(f"{request} has the state {change.get('state')!r}, not 'enforced'")
    return change


class Client:
    """Thread-safe. A call tries each node in turn until its deadline. Responses keep their unknown fields."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None) -> None:
        if not urls or not all(url.startswith("https://") for url in urls):
            raise ValueError(f"urls must be one or more https:// URLs, not {list(urls)}")
        self._urls = [url.rstrip("/") for url in urls]
        self._preferred_url = self._urls[0]
        self._token = token
        self._pool = urllib3.PoolManager(ca_certs=ca_file, maxsize=CONNECTIONS_PER_NODE, retries=False)

    def read_resource(self, path: str, options: CallOptions, query: Query | None = None) -> JsonObject:
        return self._call("GET", path, None, query or {}, {}, options)

    def find_resource(self, path: str, options: CallOptions) -> JsonObject | None:
        """Returns None if the resource does not exist."""
        try:
            return self.read_resource(path, options)
        except RefusalError as error:
            if error.code == "not-found":
                return None
            raise

    def list_resources(self, path: str, page_timeout_s: float, page_size: int = 1000) -> Iterator[JsonObject]:
        query: Query = {"limit": page_size}
        while True:
            page = self.read_resource(path, CallOptions.from_timeout(page_timeout_s), query)
            yield from page["items"]
            if page["next"] is None:
                return
            query = {"limit": page_size, "after": page["next"]}

    def enforce_write(
        self,
        method: str,
        path: str,
        body: JsonObject | None,
        options: CallOptions,
        query: Query | None = None,
        *,
        must_be_absent: bool = False,
        expected_version: int | None = None,
    ) -> JsonObject:
        """Returns the change only once it is `enforced`. The write takes effect at most once."""
        headers = {"Idempotency-Key": str(uuid.uuid4()), "Content-Type": "application/json"}
        if must_be_absent:
            headers["If-None-Match"] = "*"
        if expected_version is not None:
            headers["If-Match"] = f'"{expected_version}"'
        content = None if body is None else json.dumps(body).encode()
        return _require_enforcement(
            f"{method} {path}", self._call(method, path, content, query or {}, headers, options)
        )

    def wait_for_change(self, revision: int, options: CallOptions) -> None:
        """Waits for what the write at `revision` waits for."""
        path = f"{CHANGES_PATH}/{revision}"
        _require_enforcement(f"GET {path}", self.read_resource(path, options))

    def _call(
        self, method: str, path: str, content: bytes | None, query: Query, headers: dict[str, str], options: CallOptions
    ) -> JsonObject:
        headers |= {"Authorization": f"Bearer {self._token}", "Epochwall-Failover": "true"}
        for name, value in (("Epochwall-Tenant", options.tenant), ("Epochwall-User", options.user)):
            if value is not None:
                headers[name] = value
        url, attempt_timeout_s, failure = self._preferred_url, FIRST_ATTEMPT_TIMEOUT_S, "no attempt was made"
        while (remaining_s := options.deadline - time.monotonic()) > 0:
            timeout_s = min(attempt_timeout_s, remaining_s)
            is_waiting = method != "GET" or path.startswith(CHANGES_PATH)
            parameters = {**query, "timeout_ms": max(1, int(timeout_s * 1000))} if is_waiting else query
            delay_s, attempt_start = RETRY_DELAY_S, time.monotonic()
            try:
                response = self._pool.request(
                    method,
                    f"{url}{path}?{urlencode(parameters)}".removesuffix("?"),
                    body=content,
                    headers=headers,
                    timeout=timeout_s + RESPONSE_MARGIN_S,
                )
                answer: JsonObject = response.json()
            except (urllib3.exceptions.HTTPError, ValueError) as error:
                failure, url = f"{url}: {error}", self._get_next_url(url)
            else:
                leader_url = response.headers.get("Epochwall-Leader", "")
                self._preferred_url = leader_url if leader_url in self._urls else url
                if response.status == 200:
                    return answer
                refusal = RefusalError(f"{method} {path}", response.status, answer)
                if refusal.status not in RETRIED_STATUSES and refusal.code not in RETRIED_CODES:
                    raise refusal
                if answer.get("is_final"):
                    headers["Idempotency-Key"] = str(uuid.uuid4())
                delay_s = max(delay_s, (answer.get("retry_after_ms") or 0) / 1000)
                failure, url = str(refusal), self._get_next_url(url) if refusal.status == 503 else self._preferred_url
            if time.monotonic() - attempt_start >= timeout_s:
                # A large write is discarded unless it commits within one attempt.
                attempt_timeout_s *= 2
            time.sleep(max(0, min(delay_s, options.deadline - time.monotonic())))
        raise DeadlineError(f"{method} {path} had no final answer before its deadline: {failure}")

    def _get_next_url(self, url: str) -> str:
        return self._urls[(self._urls.index(url) + 1) % len(self._urls)]
